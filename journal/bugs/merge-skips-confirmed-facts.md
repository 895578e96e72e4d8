# `merge-skips-confirmed-facts`

Mended. `merge-store` left out the confirmed facts of the later copy, and exited with 0, if any fact had changed since the store went back. No release had this bug.

A tester, a model, found it with real processes.

## How it showed

Of three servers, 1 and 2 confirm `door` while 3 is frozen. Server 1 crashes, 2 gets an empty disk, and the store comes back as an older copy. Another fact changes. The merge of the later copy then took eight shards, and said nothing of facts, in 2 runs of 2.

## Cause

The merge's mirror borrows the other copy's facts, and had been nobody's witness. So it gave them all up at the gap in the player store's log.

## Fix

What a mirror has borrowed may have been confirmed: see [`restarted-witness-drops-fact`](restarted-witness-drops-fact.md).

## Tests

`and_a_merge_in_either_direction`, in `crates/store/tests/stores/facts_given_up.rs`.

## Cost

None.
