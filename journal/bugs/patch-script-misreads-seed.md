# `patch-script-misreads-seed`: the script for Kubernetes stages the wrong world for view servers

Mended. If `world_seed` was indented, view servers were staged for seed 1, and exited at the patch.

A tester, a model, found it with real processes. It showed in 3 runs of 3.

## Cause

`deploy/kubernetes/patch` read TOML with `sed`, and fell back to 1.

## Fix

`stage` prints the seed that it has used. The script stages the servers first, and gives the view servers that seed. With none, it stops before the patch.

## Tests

`the_patch_script_gives_view_servers_the_seed_that_the_servers_read`, in `testing/end-to-end/deploy/main.rs`.

## Cost

None.
