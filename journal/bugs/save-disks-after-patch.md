# The disk of a server that had missed a patch barred `save-disks`

Mended. The command passes over a replica from before a patch, if it has read a later one of that shard.

## How it showed

A tester, a model, patched a cluster while one server of four was dead, and later gave `save-disks` all four disks. It could not read the fourth, and without that it asked for every disk.

## Cause

A build can read another version's replica only if the patch has settled it, and any replica that could not be read ended the command.

## Fix

A patch settles every member of each replica set, so a replica that it has missed had been replaced by then. `Rescue::has_successor_of` lets such a replica go if its checkpoint is of an earlier format, and before the best replica that was read.
Any other replica that cannot be read still ends the command, which now names the remedies.

## Test

`the_disk_of_a_server_that_missed_a_patch_bars_no_rescue`, in `testing/end-to-end/server/patched_stores.rs`.
