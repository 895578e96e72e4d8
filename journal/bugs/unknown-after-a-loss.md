# `unknown-after-a-loss`

Open. Commands can be `unknown` if the player has had over 4,096 pending at losses and restores in all, though never so many at one time. Those pending at an earlier build's restarts count too.

It is what [`unknown-after-restarts`](unknown-after-restarts.md) leaves. No answer is false, but the guide promises a known one.

## Why no row of bounded size can mend it

After a loss, the log cannot know how its era went on. Its pending commands may have been dropped, or have been a deposed leader's, and other commands may have been confirmed with the very same receipts. The first are applied in the end, and the others are lost.
Only their keys tell them apart, so a true answer needs some bits of each key, for every loss that the player has crossed. A longer list would only move the limit.

A cure must make receipts differ, for example by a hash of all the keys up to each. That changes the API, and does nothing for the receipts that backends hold already. It was not built.

## Test

`commands_that_were_pending_at_several_losses_are_known`, in `crates/node/src/commands/tests.rs`, is expected to fail.
