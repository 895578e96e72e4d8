# No build could save the disks to a database from before the last patch

Mended. `adopt-store --from-before-patch` moves such a store on to the later build's game.

## How it showed

A tester, a model, lost a patched cluster's etcd, and had only a dump from before the patch. The later build was refused by the store, and the earlier one could not read the disks. None of 20 players was rescued.

## Cause

Both commands go by the game that the store names, and only a running cluster could move that on.

## Fix

With the flag, the new cluster and the store get this build's game, if a patch could lead to it from the store's. The rows are migrated as after any patch, but no dry run has tried them.
It takes the operator's word, since only the disks know that the patch had opened, and the wrong build must otherwise be refused. Both commands name the flag when they refuse a later build. It also serves a running cluster whose dump is from before an adoption and a patch.

## Test

`disks_are_saved_to_a_store_from_before_the_last_patch`, in `testing/end-to-end/server/patched_stores.rs`.
