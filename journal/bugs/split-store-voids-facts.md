# `split-store-voids-facts`

Mended. If servers had had different values of `store.url`, `merge-store` deleted confirmed facts from the player store, and their witnesses dropped them too. No release had this bug.

A tester, a model, found it with real processes. It came with the fix of [`later-copy-makes-half-a-change`](later-copy-makes-half-a-change.md).

## How it showed

Of six servers, three are restarted on a copy of the store. One half confirms `door`, and the other then `gate`. After the merge, no server and neither copy had `door`, in 4 runs of 4.

## Cause

A server made sure that no change was missing when it first met a run of the store. It relied on that at the run's first change, however much later, and so marked a gap void that covered `door`.

## Fix

No gap is void any more. Only an accepted loss removes a record that a store holds, and a mirror gives up only [its own server's writes that found no witnesses](restarted-witness-drops-fact.md).

## Tests

`a_merge_of_two_copies_that_were_in_use_at_once_keeps_the_changes_of_both`, in `crates/store/tests/stores/facts_given_up.rs`.

## Cost

`later-copy-makes-half-a-change` is open again.
