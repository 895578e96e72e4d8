# `void-gap-drops-confirmed`

Mended. A witness threw a confirmed change of facts away, if the store had gone back and then restarted once more. No release had this bug.

A tester, a model, found it with real processes. It came with the fix of [`later-copy-makes-half-a-change`](later-copy-makes-half-a-change.md).

## How it showed

Of three servers, 1 and 2 confirm a fact. Server 1 is frozen, 2 gets an empty disk, and the store goes back. It then restarts again, and another fact changes. At its thaw, server 1 dropped the first fact, which it had put back before that fix.

## Cause

A gap was void if enough servers that have run on know of no change in it. Any server that had begun before the store's present run counted, so the second restart made server 2 count.

## Fix

At first, a server counted only if its process had been informed in the run of the log's last change. Since [`split-store-voids-facts`](split-store-voids-facts.md), no gap is void at all.

## Tests

`but_a_witness_does_put_back_what_may_have_been_confirmed`, in `crates/store/tests/stores/facts_given_up.rs`.
[The tester's script](../../testing/reproductions/void-gap-drops-confirmed.py) must pass too. It lets the two other servers refuse facts until the witness has thawed.
