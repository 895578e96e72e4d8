# `unheard-replica`

Open. A server that hears from no leader exits with 4 at an orderly stop, although the store has all of its players. It is a false alarm, and nothing is lost.

## How it showed

It is what [`stale-replica-unsaved`](bug-stale-replica-unsaved.md) left. A follower is cut off from its peers and from the coordinator. The others go on without it, save everybody and stop. It still counts every player of its old replica.

## Cause

A replica calls its players stored only on its leader's word. Without that, its disk may be the last copy.

## Tests

The node's `stopping::a_replica_that_hears_no_leader_leaves_nobody_behind_whom_the_store_has` is expected to fail.

## What is left

All of it, and nothing was built. The replica would have to read each of its players from the store, and compare versions across eras, deletions and restores. A mistake there would exit with 0 from the last copy, which is worse.
