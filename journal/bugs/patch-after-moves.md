# `patch-after-moves`: a patch sets spare replicas aside as unreadable

Mended. Three patches set 5 to 10 replicas aside, which alerts the operator. No step was lost.

A tester, a model, found it with real processes. It takes a shard that has moved just before the patch, and does not show in every run.

## Cause

A worker that has left a replica set asks once a second whether it may drop its copy. Such a spare is not sent the states that settle the others, so the next version cannot read it.

## Fix

While the world is closed, a spare asks at every tick. The patch does not wait for it, since a leader may refuse. So a spare that is cut off or refused is still set aside, as are the replicas of a server that is down.

## Tests

`a_spare_replica_is_dropped_as_the_world_closes`, in `crates/node/tests/behaviour/patches.rs`.

## Cost

A spare that is refused sends a small message in each tick of the break.
