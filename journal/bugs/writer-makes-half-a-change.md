# `writer-makes-half-a-change`

Mended. If the store goes back twice while one server is cut off, half of an unconfirmed change of several facts can be made, though a rival change has ruled it out.

A tester, a model, showed it with real processes. It is a regression of the fix of [`refusal-bars-repair`](refusal-bars-repair.md). That fix stays, since the bug before it lost confirmed changes.

## How it shows

Server 1 of three is cut off with the store. A request puts `x` and `y` by `if_revision` through it, and gets 503. The store comes back from a copy, and the others confirm a put of `x` by the same `if_revision`. The store comes back from that copy again, and server 1 reaches it first. When all cuts have ended, `y` has the first request's value, and `x` has the rival's. No server has stopped, and no loss was accepted.

Runs that showed it: 6 of 6, and 0 of 2 with `2da16371`, from before that fix. With `--control`, in which the others reach the store first, 0 of 1.

## The promise

"Makes up to 4,096 changes, all or none", and "A change that got 503 may still take effect, but not after a later one" (docs/build/world.md; W1g, W1h).

## Cause

`Mirror::repairs_in_doubt` (crates/store/src/facts/mirror.rs) now lets a server put back its own unwitnessed change. The marker that would rule it out is lost with the rival. The others then put `x` back, and take `y` for news.

## Elsewhere

A server that has only read the change does the same, as in [`reader-makes-half-a-change`](reader-makes-half-a-change.md).

## Proposed cure

Keep the records that an own write has replaced until the mirror vouches for it. In doubt, put back the facts as they were at `vouched`, and take the store no further. That mends both this and `refusal-bars-repair`. It was not built.

## Fix

No log is joined with another by name. The writer may put its change back whole, but the rival is of a later term, so the others then replace the store whole. See [the decision](../decisions/facts-head.md).

## Tests

[The tester's script](../../testing/reproductions/writer-makes-half-a-change.py) must pass, and so must the simulator's story `facts`, which found this bug too.
