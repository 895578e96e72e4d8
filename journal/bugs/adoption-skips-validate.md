# `adoption-skips-validate`

Mended. A cluster that had adopted a store forgot that it was patched. An import without `game_version` was taken for the present version, and `restore --quarantine` let states play that `validate` refuses.

A tester, a model, found it with real processes. It takes a patch, and then a new cluster on the store.

## How it showed

A restored player plays from outside the level. With `--version`, an export without a version is saved as version 2, and never migrated. Each showed in 2 runs of 2.

## The promise

`restore --quarantine` says that such players "will be quarantined". An import needs `game_version` once the game has been patched.

## Cause

`version_of` goes by the count of patches, which is 0 in a new cluster. Nothing validates a state of the present version at a login, as [`moved-after-dry-run`](moved-after-dry-run.md) tells.

## Fix

`adopt-store` notes in the coordinator that the store has been patched, and `version_of` heeds that. `restore --quarantine` imports the players that it has listed as quarantined. And [each release validates a player once](../decisions/validating-once.md), whoever imported it.

`9f52cbd2` left no trace of its patches in the store. So after an adoption of a store that only it has patched, an import without `game_version` is still taken for the present version, as it is in a new cluster.

## Tests

`a_cluster_that_adopts_a_store_remembers_that_the_game_was_patched`, in `sdk/host/tests/tally/validation.rs`.

## Cost

None.
