# `old-build-drops-shard`: an earlier release takes disks that it cannot read

Mended. After an upgrade by `admit_build`, the old program still started on the same disks, and set shard 0 aside.

A tester, a model, found it with real processes.

## How it showed

Going back to the new build did not help. After `accept-loss`, 194 to 294 of about 840 unread events were gone.

## Cause

Snapshots and the log had gained forms, but the disks still said "format 7".

## Fix

Once [new formats are allowed](way-back-loses-shard.md), a disk's thread rewrites its identity as format 8 before its next frame. An earlier release then refuses the directory before it registers or changes a file. It takes it for someone else's, so the format's name says which release is needed. This release calls a later format by its name.

Staged releases had a number of their own for this. It is now the disks'. A server no longer notes `admit_build` in the coordinator, since its disks tell.

## Tests

`refuses_the_disks_of_an_admitted_upgrade`, in `sdk/host/tests/tally/upgrades.rs`, and two tests of formats in `crates/disk/tests/disk/damage.rs`.

## Cost

The disks' format changes, which takes two syncs on each disk, once. After the opening, `04a29ea8` is no way back either.
