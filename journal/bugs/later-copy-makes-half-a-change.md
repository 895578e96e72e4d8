# `later-copy-makes-half-a-change`

Mended. If the store goes back and takes more changes, and its later copy is then brought back or merged, half of an unconfirmed change of several facts can be made.

A tester, a model, found it with real processes. It is what the fix of [`repair-makes-half-a-change`](repair-makes-half-a-change.md) has left.

## How it shows

A request puts `x` and `y` by `if_revision`, reaches the store, and gets 503. The store comes back from a copy without it, and a put of `x` by the same `if_revision` gets 200. The store's first disk is then brought back. `y` has the first request's value, and `x` does not, in 3 runs of 3.

## Cause

Two copies of the log are joined name by name, and nothing says whether a change that only one has was confirmed.

## What has been tried

A gap was marked **void** if its writer had heard so many servers that any confirmed change had a witness among them. Mirrors and merges then removed the records in it. That mended this bug, but a wrong mark destroys confirmed changes, and testers found two ways to one: [`void-gap-drops-confirmed`](void-gap-drops-confirmed.md) and [`split-store-voids-facts`](split-store-voids-facts.md).

To ask the peers again just before the mark would still miss a change that is being confirmed in the other copy, and witnesses that have been retired. A sound mark needs those who are asked to promise that they will witness nothing earlier. So it was taken back: half of a refused change is milder than a lost one.

## Fix

No log is joined with another by name. The copy that returns is of an earlier term than the rival change, so it is replaced whole. See [the decision](../decisions/facts-head.md).

## Tests

[The tester's script](../../testing/reproductions/later-copy-makes-half-a-change.py) must pass, and so must the simulator's story `facts`, which found this bug too.
