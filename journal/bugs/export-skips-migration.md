# `export-skips-migration`

Mended. Players who were exported before a patch, and imported after it by a studio's own tool, were never migrated.

## How it showed

A tester, a model, followed the guide's steps with a patch in between. All ten players then played version 2 from the bytes of version 1.

## Cause

An export named a version only for unmigrated players, and an import without one meant the present version.

## Fix

Every exported player names its version. An import that names none gets 400, once the cluster has been patched and its version is above 1.
A cluster that was never patched still takes such an import for its own version, since that is how a backend seeds players. So an export that an earlier release made must be given its version before it goes into a new cluster of a later one.

## Tests

`an_export_from_before_a_patch_is_migrated_and_one_without_a_version_is_refused`, in `sdk/host/tests/fragile_patches.rs`.

## Cost

A tool that drops `game_version`, or makes up its own players, must now give it after a patch.
