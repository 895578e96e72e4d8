# `unknown-without-a-loss`

Mended. Once a player had had over 4,096 commands pending at restarts or patches, in all, applied ones could be `unknown`.

## How it showed

A tester, a model, found it with real processes. A player had 2,100 pending at each of two orderly restarts. All 7,400 of its commands were in its state, but 704 were `unknown`.

## Cause

A player's log keeps the keys of 4,096 commands that were pending at a new era. When that list overflows, it puts their eras in doubt, because it does not know which eras began with a loss.

## Fix

The shard does know, and the answer now takes its last loss into account (`Outcomes::settle`). With no loss or restore since a receipt, a command that is not listed as lost is applied.

Noting no overflow in the log was rejected: a later restore needs to know of it. Stored rows are as they were, so existing players are answered rightly too.

## What is left

After a loss or a restore, commands from before it could still be `unknown` for such a player. That is [`unknown-after-restarts`](unknown-after-restarts.md).

## Tests

`with_no_loss_commands_are_applied_however_many_were_pending_at_new_eras`, in `crates/node/src/commands/tests.rs`.
