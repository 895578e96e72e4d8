# `way-back-loses-shard`: going back from an upgrade makes shard 0 unreadable

Mended. In a game with facts, the way back from `patch --keep-closed` to `5205a21d` lost the moves, commands and events of shard 0.

A tester, a model, found it with real processes.

## How it showed

The old servers set every replica of shard 0 aside, and only `accept-loss` ended the stall. Then 10 to 13 of 40 players had lost every confirmed move, in 7 runs of 7.

## Cause

The new servers began a term of the facts as they started. So shard 0 logged a head, and each server rewrote its note, in forms that the old release cannot read. The servers offered the way back on a belief that nothing new had been saved, and no writer consulted that.

## Fix

One flag, `NewFormats`, says whether this release has been open. It is set unless the cluster has switched and the disks still have the earlier format. The way back is offered by that same flag, and these wait for it:

- All tasks of the facts, and their routes. The workers are still given the facts that the store has at the start.
- [A departure](way-back-needs-resume.md).
- [The new name of the disks' format](old-build-drops-shard.md).

A leader logs nothing else that is new while the world is closed, since it takes no request then.

Servers of `04a29ea8` would have misread this release's messages, so the peers' protocol is now 20. Calls between servers over HTTP name it too.

## What failed

[The first mend](way-back-stalls-facts.md) only refused the way back for a game with facts.

We considered a copy of each disk for the new servers to write in. But they must register, which voids the old disks' seals. We also considered holding the writers back at every patch. An ordinary patch would then give no facts during `--keep-closed`, for no gain.

## Tests

`sdk/host/tests/tally/upgrades.rs` runs the real servers of `5205a21d` and `04a29ea8`, which `cargo xtask test` builds from git's history. It goes back from a closed world, from servers that never start, that serve, and that have stopped. Each time it compares a player, its pending command, the events and the facts, plays on, and then upgrades for good.

## Cost

Until an upgrade opens the world, requests for facts get 503. CI builds two more releases.

A cluster in which `admit_build` was ever used still has no way back to `5205a21d`: see [`admitted-upgrade-goes-back`](admitted-upgrade-goes-back.md).
