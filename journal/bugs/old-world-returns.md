# `old-world-returns`

Open. A second `patch` without `--world` brings back the level that the configuration names.

A tester, a model, found it with real processes. It takes a patch of the level, and then another patch without `--world`.

## How it shows

The second patch brought the first level back. It printed only "another world file".

Runs that showed it: 3 of 3, and 0 of 2 in the control.

## The promise

docs/patching.md admits this, but a patch that names no world should not change it.

## Cause

Without `--world`, `server/src/cli/patch/mod.rs` takes the file that the configuration names.

## Proposed cure

Take the world from the cluster's release.

## Test

[Its script](../../testing/reproductions/leads/old-world-returns.py) is expected to fail.
