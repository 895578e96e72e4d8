# `later-copy-makes-half-a-change`

Mended. If the store went back, and its later copy was then brought back, half of an unconfirmed change of several facts could be made.

A tester, a model, found it with real processes. It was what the fix of [`repair-makes-half-a-change`](repair-makes-half-a-change.md) had left.

## How it showed

A request puts `x` and `y` by `if_revision`, reaches the store, and gets 503. The store comes back from a copy without it, and a put of `x` by the same `if_revision` gets 200. The store's first disk is then brought back. `y` had the first request's value, and `x` did not, in 3 runs of 3.

## Cause

`Mirror::take_record` (crates/store/src/facts/mirror.rs) took a record whose revision was in a gap that the mirror itself knew of.

## Fix

A gap is now marked **void** if its writer has heard so many servers, each [running since the log's end](void-gap-drops-confirmed.md), that any confirmed change has a witness among them. A mirror sets the records of a void gap aside, and its repair removes them and puts its own back. A mirror whose log ends in one reads the store anew, even if it was a witness.

To drop the records of every gap was rejected. A writer may have heard no witness, or only old disks, and the later copy may then be the last with a confirmed change.

## Elsewhere

`merge-store`, in either direction, and a server that was one of too few witnesses go by the same marker.
A gap that is not void is still taken name by name, since it cannot be known whether its changes were confirmed. So is one in which the later copy has purged deletions, or accepted a loss.

## Tests

`a_later_copy_that_comes_back_brings_no_part_of_a_change_in_a_void_gap` and the two after it, in `crates/store/tests/stores/facts_given_up.rs`. [The tester's script](../../testing/reproductions/record/later-copy-makes-half-a-change.py) shows that servers do mark such a gap.

## Cost

None on a change's path. The marker is a deletion, as before, so no format changes.
