# `store-learns-patch-late`: just after a patch, only the old build could adopt the store

Mended.

## How it showed

A test patched a cluster, sent a command, and at once lost every server and the coordinator. `adopt-store` then succeeded from the old build, which cannot read a migrated player. It refuses every build but one, so the new build could not have run it.

## Cause

`adopt-store` and `save-disks` go by the game that the store names. A thread in each server changed that, up to 2 s after the world had opened. Players were saved in the new version meanwhile.

## Fix

`patch` tells the store, and opens the world only afterwards. The thread is gone. A patch therefore waits for a store that is away, as the logins after it always did.

## Test

The end-to-end `patches::a_new_cluster_takes_over_the_store_and_the_disks_just_after_a_patch`.
