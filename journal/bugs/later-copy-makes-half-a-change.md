# `later-copy-makes-half-a-change`

Open. If the store goes back, and its later copy is then brought back, half of an unconfirmed change of several facts can be made.

A tester, a model, found it with real processes. It is what the fix of `repair-makes-half-a-change` leaves.

## How it shows

A request puts `x` and `y` by `if_revision`, reaches the store, and gets 503. The store comes back from a copy without it, and a put of `x` by the same `if_revision` gets 200. The store's first disk is then brought back. `y` has the first request's value, and `x` does not.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, which only restarts the store. The programs from before the fix: 1 of 1.

## The promise

"Up to 4,096 changes, all or none", and of a late request: "To rule that out, give `if_revision`" (docs/world.md; W1g, W1h).

## Cause

`Mirror::new_loss` (crates/store/src/facts/mirror.rs) looks only for markers in the store. `take_record` takes a record whose revision is in a gap that the mirror itself knows of.

## Elsewhere

`merge-store`, as that bug's page says. So does a server that was one of too few witnesses.

## Proposed cure

Treat such a record as lost, and write the mirror's own over it with a new revision.

## Test

[Its script](../../testing/reproductions/record/later-copy-makes-half-a-change.py) is expected to fail.
