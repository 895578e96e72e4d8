# `adoption-skips-validate`

Open. A cluster that has adopted a store forgets that it was patched. An import without `game_version` is taken for the present version, and `restore --quarantine` lets states play that `validate` refuses.

A tester, a model, found it with real processes. It takes a patch, and then a new cluster on the store.

## How it shows

A restored player plays from outside the level. With `--version`, an export without a version is saved as version 2, and never migrated. Each showed in 2 runs of 2.

## The promise

`restore --quarantine` says that such players "will be quarantined". An import needs `game_version` once the game has been patched.

## Cause

`version_of` goes by the count of patches, which is 0 in a new cluster. Nothing validates a state of the present version at a login, as [`moved-after-dry-run`](moved-after-dry-run.md) tells.

## Proposed cure

Go by the store's list of former games.

## Test

[Its script](../../testing/reproductions/migrations/adoption-skips-validate.py) is expected to fail.
