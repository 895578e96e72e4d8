# `restore-skips-commands`

Mended. A restore's check did not try the backup's pending commands. If `migrate_command` crashed on those of a few players, the import ended every server at once, and stopped part way.

A tester, a model, found it with real processes.

## How it shows

Eight offline players have a gift pending at a backup, which is applied before the patch, so the dry run never meets it. The new `migrate_command` crashes on gifts. The first `restore` passes its check, begins a new era, and ends 4 and 3 of four servers in 2 runs of 2. Before `68ba2f78` it ended 4 too. With `--control`, where the function only refuses the gift, none ends.

## The promise

docs/operate/backup.md: a backup that the game cannot migrate is refused before anything changes. The check goes one request at a time, "so that states which crash the migration do not end all servers at once". Each player costs only one server, so S12 holds.

## Cause

`Calls::try_state` (crates/server/src/translator.rs) returns after the state's verdict if the version is an earlier one, and never calls `migrate_command`. `of_import` (crates/node/src/serve/migration.rs) does, on all leaders at once, for each player who has any record of commands. It does so even if no command is pending in the cluster, only to tell whether the import is a repeat.

## Elsewhere

By reading, the check also leaves out a deleted player's pending commands.

## Fix

`try_state` also migrates the pending commands, under the same culprit, so no import runs one that has crashed. A deleted player's are tried too.

## Tests

`the_check_tries_the_commands_that_a_backup_has_pending`, in `sdk/host/tests/tally/restores.rs`, fails without the fix. No test has a deleted player.

## Cost

One more call of the game's in the check, for each such command.
