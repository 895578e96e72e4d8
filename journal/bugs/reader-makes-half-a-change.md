# `reader-makes-half-a-change`

Mended. If the store goes back while two servers are cut off, half of an unconfirmed change of several facts is made when they return. No later copy of the store is needed, and no operator's act but the restore.

A tester, a model, found it with real processes. It is [`repair-makes-half-a-change`](repair-makes-half-a-change.md), with one more server in the zone, and is the price of [`restarted-witness-drops-fact`](restarted-witness-drops-fact.md).

## How it shows

Two servers of five are cut off with the store. A request puts `x` and `y` by `if_revision` through one of them, reaches the store, and gets 503. The store comes back from a copy without it. The other three show both facts unchanged, and a put of `x` by the same `if_revision` gets 200. When the cut ends, `y` gets the first request's value, and `x` does not. It stays so.

Runs that showed it: 3 of 3, and 0 of 2 with `--control`, in which the second server cannot read the store either.

## The promise

"Makes up to 4,096 changes, all or none", and "A change that got 503 may still take effect, but not after a later one" (docs/build/world.md; W1g, W1h).

## Cause

`Mirror::take` (crates/store/src/facts/mirror.rs) vouches for all that it reads, so `is_cut_off_by` holds only for the writer. The second server's mirror calls `y` lost, and `Keeper::synchronize` repairs name by name.

## Elsewhere

By reading, the request's receipt is put back too, and `receipts::find` prefers it to a refusal's. So a repeat with the same `Idempotency-Key` can get 412 first, and 200 afterwards. A server that has borrowed the change does the same as one that has read it. So does the writer, if the store [goes back twice](writer-makes-half-a-change.md).

## Why it stayed open

Neither cure was built. Each was judged by reading.

| Option | Why not |
| --- | --- |
| A reader gives up what lies in a gap, as the writer does | It cannot know that the change was not confirmed. That [lost confirmed changes](restarted-witness-drops-fact.md) |
| Put a gap's records back only if the store has changed none of their names since, and otherwise doubt it | It deletes nothing by itself. But an operator's only way out of that doubt is to accept the loss, which gives up the gap's confirmed changes too, and today those come back. Records do not say which request they belong to, so the doubt cannot be narrowed to one |

## Fix

No log is joined with another by name. The rival change is of a later term, so the returning mirror is replaced whole. See [the decision](../decisions/facts-head.md).

## Tests

[The tester's script](../../testing/reproductions/reader-makes-half-a-change.py) must pass, and so must the simulator's story `facts`, which found this bug too.
