# `old-world-returns`

Mended. A second `patch` without `--world` brought back the level that the configuration names.

A tester, a model, found it with real processes. It takes a patch of the level, and then another patch without `--world`.

## How it showed

The second patch brought the first level back. It printed only "another world file".

Runs that showed it: 3 of 3, and 0 of 2 in the control.

## The promise

docs/operate/patching.md admits this, but a patch that names no world should not change it.

## Cause

Without `--world`, `server/src/cli/patch/mod.rs` takes the file that the configuration names.

## Fix

Without `--world`, `patch` refuses a world that the cluster has had and left. `--earlier-world` goes on all the same, which is also the way back to no file at all.

Taking the world from the cluster's release would have ignored an operator who names a new file in the configuration, as the guide allows.

`9f52cbd2` kept no list of former worlds. Of those that its patches replaced, only the cluster's first is known.

## Tests

`a_patch_brings_an_earlier_world_back_only_when_it_is_asked_to`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
