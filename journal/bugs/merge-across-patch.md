# `merge-store` refused two copies between which a patch had come

Mended. The command compares the copies' clusters without their games, and leaves the later game in the merged store.

## How it showed

A tester, a model, copied the store, patched the cluster, let players play, and put the copy back. `merge-store` said that the two copies belonged to different clusters, which left only `accept-store-loss`.

## Cause

It compared the whole record of the cluster, whose game a patch changes.

## Fix

The higher version is the later game. Between two of one version, the later [stamp](late-patch-stamps-store.md) wins, and between copies of an earlier release, the build that runs the command. The store is given that record before any row, because `adopt-store` goes by it.

## Test

`copies_from_before_and_after_a_patch_are_merged_into_a_store_of_the_later_game`, in `testing/end-to-end/server/merges.rs`.
