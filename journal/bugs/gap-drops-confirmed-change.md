# `gap-drops-confirmed-change`

Mended. If the store went back while the witnesses of a confirmed change of facts were cut off, they threw that change away when they returned. No release had this bug.

A tester, a model, found it with real processes. It came with the fix of `repair-makes-half-a-change`. No server crashes, and no loss is accepted.

## How it showed

Of seven servers without zones, 1, 2 and 3 confirm a fact, and are cut off before the others have read it. The script freezes those four for 60 ms to be sure of that. The store comes back from an older copy, and the four confirm a change of another fact. After the cut, no server has the first.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, where the second change comes after the cut. The programs from before the fix put the fact back: 0 of 1.

Three servers show it too, if 1 and 2 confirm while 3 is cut off, and then 1 is cut off while 2 and the store come back from old disks: 2 of 2, control 0 of 1, before the fix 0 of 1.

## The promise

If "the store comes back as an older copy", "the running servers write back the changes that it has lost, and log that" (docs/build/world.md).

## Cause

A gap marker says that nothing in the gap was confirmed. But `get_informed` (crates/server/src/facts/seen.rs) lets a server that has run on believe the store without hearing any witness, although it may have missed the last change.
`Mirror::take` (crates/store/src/facts/mirror.rs) then makes the witnesses give up what they hold.

## Fix

A server gives up nothing from a gap in which it has confirmed a change, or been another's witness. It puts those changes back, as it did before there were gaps. A mirror that must give changes up takes no partial loan, and waits for the store.

## Tests

`but_a_witness_does_put_back_what_may_have_been_confirmed`, in `crates/store/tests/stores/facts_given_up.rs`.

## Cost

A change that had some witnesses, but too few, can still come back in part: see [`later-copy-makes-half-a-change`](later-copy-makes-half-a-change.md).
