# `moved-after-dry-run`

Mended. After a patch of the level that kept the version, players played on from states that its `validate` refused.

## How it showed

A tester, a model, moved five online players out of the new level's bounds after the dry run had seen them. The patch succeeded, and they played on from there.

## Cause

A server called `validate` only as part of a migration, and a state of its own version has none.

## Fix

In a cluster that has been patched, a leader validates a player at its first login in each era, and quarantines it if that fails. Each patch and each restore begins an era.

## Tests

`nobody_plays_from_a_saved_or_restored_state_that_the_patched_level_forbids`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

A shard does not know which of its eras began with a patch. So a `validate` that refuses states which the game can reach now quarantines such players after any later restart of all servers, too.
