# `admitted-upgrade-goes-back`

Mended. After an upgrade by `admit_build`, the build of `9f52cbd2` still counted as the way back from the next patch. Its servers could not read the replicas, and most shards stalled until `accept-loss`.

A tester, a model, found it with real processes.

## How it showed

The cluster is upgraded by a stop of all, and players play. A later patch stops at `--keep-closed`. The `patch` of `9f52cbd2` was not refused, and 11 to 13 of 16 shards stalled, in 3 runs of 3.

## Cause

A release of an earlier format was usable if it had been admitted when the world was last open. `admit_build` is no switch, so the old build still was.

## Fix

A server that `admit_build` lets into an open world first notes that in the coordinator. From then on, no server lists a release of an earlier format.

## Elsewhere

A server of the old build still started after such an upgrade: see [`old-build-drops-shard`](old-build-drops-shard.md). Since that mend, the disks tell in place of the coordinator.

## Tests

`refuses_the_disks_of_an_admitted_upgrade`, in `sdk/host/tests/tally/upgrades.rs`.

## Cost

One key in the coordinator. One new server that was admitted by mistake bars the way back from a later upgrade too.
