# `patch-mixes-settings`

Mended. In a directory where `up` had run, `patch` and `stage` mixed its settings into those of a cluster that `--set` named.

## How it showed

A tester, a model, got "give either coordinator.dir or coordinator.etcd". Settings that do not conflict would get through, so that a dry run would take the `world` of `up` for the new level of the other cluster. That is known only by reading, and no run showed it.

## Cause

Without `--config`, the file of `up` was always the first layer.

## Fix

Whoever names a coordinator, by `--set` or in the environment, gets nothing from that file.

## Elsewhere

`adopt-store`, `merge-store` and `save-disks` never read it.

## Tests

`a_cluster_that_is_named_by_its_settings_gets_none_from_the_directory_of_up`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
