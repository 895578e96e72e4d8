# `merge-store` said that the only good copy had no later write

Mended. The command names the shards whose writes an adoption gave up, and fails if it can take nothing else.

## How it showed

A tester, a model, adopted an old dump, and then gave `merge-store` the cluster's own later copy. It exited with 0, and said that the copy had no later write of any shard. All 20 players lacked a command that only that copy had.

## Cause

An adoption or an accepted loss raises a shard's serial to a new era without the writes before it, and the command compared only serials.

## Fix

It compares a copy from before the last adoption with the serials that the adoption noted in the coordinator.

`accept-store-loss` notes no serials, and with `--same-history` the coordinator is not asked. So wherever the store has begun an era that the other copy lacks, the command no longer says that the copy has no later write. It says that the copy may have writes that were given up.

## Test

`a_copy_with_writes_that_an_adoption_gave_up_is_not_called_old`, in `testing/end-to-end/server/merges.rs`.
