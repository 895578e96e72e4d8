# A patch was tried on an old copy of the store, and logged everybody out

Mended. A patch waits, with the world open, until the store is ready and has every write.

## How it showed

A tester, a model, patched a cluster whose store was `behind`. The dry run read the old copy, and passed a build that fails on ten saved players. Thirty players had been playing on, and afterwards none could log in.

## Cause

The dry run's reads rely on no write, so any copy serves them, and `patch` never asked how the store was.

## Fix

`patch/store.rs` asks a server for the preview of `accept-store-loss`, and for how the leaders find the store. It does so before the dry run, and again just before the world closes.

`status --versions` still counts whatever copy answers, but the same command then says that the store is behind.

## Test

`no_patch_is_tried_on_an_old_copy_of_the_store`, in `testing/end-to-end/server/patched_stores.rs`.
