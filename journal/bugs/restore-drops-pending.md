# `restore-drops-pending`

Mended. After a patch, a restore dropped confirmed commands that were still pending.

## How it showed

A tester, a model, patched a cluster, backed it up, and sent a command to each of ten dormant players. The restore printed `Lost:` for all ten.

## Cause

The command had migrated its player, and the backup had it unmigrated. A state and its pending commands share one version, so the import dropped the commands.

## Fix

If the player has pending commands of another version, the backup's state and commands are migrated first (`of_import`, in `node/src/serve/migration.rs`). So are the player's own, if they are not of the cluster's version.
If either migration fails, the backup's bytes are imported as before, and the commands are listed as lost.

## Tests

`a_restore_keeps_the_pending_commands_of_any_later_version`, in `crates/node/tests/behaviour/migrations.rs`. An older test, `a_backup_of_an_earlier_version_is_migrated_once_however_often_it_is_imported`, expected the loss, and now expects the command.

## Cost

Such an import runs a migration.
