# `slow-notes-stop-facts`: slow disks stop all changes of facts

Mended. A tester, a model, found it on real servers at `04a29ea8`. `5205a21d` did not have it.

## How it showed

Syncs took 150 ms, and the backend made 20 changes a second. All but one of 232 got 503, and the player learnt nothing for 12 s.

## Cause

Each retry of a confirmation aimed at the newest tip, so it needed a new sync, and a holder waits only 200 ms. Each request also queued a sync of its own, so the queue outgrew the disk.

## Fix

A round keeps its tip until that is confirmed. One task writes the notes, each time the highest tip that is wanted (`facts/src/notes.rs`).

That alone left 9 of 233 changes failing. They queued for a lock that is not fair, long after they had been confirmed. The end of a round now wakes them all (`facts/src/rounds.rs`).

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `slow_disks_down`). Its disks now have a queue.

## Cost

None.
