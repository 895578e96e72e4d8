# A merge from a clone's store replaced a healthy store

Mended, by [a mark on each shard](../decisions/store-runs.md). A clone lists its own runs in its own etcd, so its writes bear marks that ours lacks. `merge-store` refuses such a copy, and in the store's place it is `foreign`.
The test that was expected to fail is now the end-to-end `store::a_shard_that_is_behind_takes_no_copy_from_a_clone_and_nor_is_the_clones_store_used`.

The rest of this page is the first fix, whose guesses are deleted.

## How it showed

In [an attack from outside](../../reports/fresh-attack.md), a stopped cluster was cloned with its etcd, disks and store, and the clone played a little more than the original.
`merge-store` from the clone took 11 of 16 shards, and 18 of 24 confirmed commands were gone while the status said `ready`. If the clone had restarted once, every read failed from then on.

## Cause

A merge goes by serials, which order the writes of one history. A clone counts on from the same ones.

## Fix

The command asks the coordinator. If that knows no write that a shard lacks, and any of its rows would change, the shard is named and left alone. That is no failure, since a write that was never confirmed looks the same.
A serial with an epoch that the coordinator never granted ends the command. `--same-history` skips both checks, for a coordinator that is away, lost or has forgotten.

## Test

`a_merge_takes_nothing_from_a_clone_unasked` in `testing/end-to-end/server/store.rs` failed before.

## Cost

A merge needs etcd or the flag, and reads the shards that are in doubt in both copies. The latest copy after an [`unrecorded-write`](unrecorded-write.md) needs the flag too.

## The attack

It held, with real processes. Three ordinary merges under load, one of them amid failovers and one after an outage of etcd, each brought the store to `ready`, and no step or command was lost.
Of 205 merges from a clone into a cluster under load, none took a shard. Two passed the check, because the cluster had written between the look at the store and that at the coordinator, and the store refused those as overtaken.

## What is left

A shard that really is behind still takes a clone's copy, if that has no later leader. So does a store that an operator replaces with the clone's. Both need the wrong database to be named as this cluster's.
`known_issues::a_shard_that_is_behind_takes_no_copy_from_a_clone` is expected to fail.

A fix is left to try, and has not been built: each write could carry a random mark that the store keeps for a while and the coordinator records, so that a copy proves which writes it has had. That changes both stores' schemas.
