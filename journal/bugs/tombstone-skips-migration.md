# `tombstone-skips-migration`

Mended. A command that waited on a deleted player was applied, after a patch, in the old version's form.

## How it showed

A tester, a model, deleted a player, took a backup and sent a command. The restore deleted the player again, and kept the command. After a patch, a move of 7 m was applied as 7 mm.

## Cause

The version of pending commands was kept only beside an unmigrated state, and a tombstone has no state.

## Fix

A tombstone with pending commands is now unmigrated like any player, with a state of no bytes. Its row, its snapshot and its export keep the version. Its commands are migrated before it starts afresh, and the dry run tries them.

A row that an earlier release has already labelled with a later version cannot be told from a right one. `status --versions` still counts only players who have a state.

## Tests

`a_command_that_waits_on_a_tombstone_is_migrated_too`, in `crates/node/tests/behaviour/migrations.rs`.
