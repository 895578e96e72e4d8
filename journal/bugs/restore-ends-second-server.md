# `restore-ends-second-server`

Open. `restore --quarantine` runs again a migration that its own check has seen to crash. With a few such players every server ends at once, and the restore stops part way.

A tester, a model, found it with real processes.

## How it shows

The migration crashes on eight players as an old backup has them. Each has had a command, and is of the cluster's version by now. Each `restore` ends one server, until it names all eight and advises `--quarantine`. With that flag all four servers end, in 3 runs of 3. With one such player a second server ends, in 3 of 3. With `--control`, where the migration returns an error, none does. Builds from before `39b9efd4` do the same.

With `--refused`, a patch has quarantined the players' present states. All four servers then restart in place, in 2 runs of 2. Before `39b9efd4` none did, so that part is a regression.

## The promise

S12: a crash in the game's code costs at most one server for that player. And docs/backup.md: `--quarantine` "restores them in quarantine".

## Cause

`of_import` (crates/node/src/serve/migration.rs) migrates the backup's state if the player has any record of commands, unless an incident is under the player's own ID. The check reports a crash under a hash of the state. `restore` marks the player as quarantined (crates/server/src/cli/backup.rs), but `restore_bars` records that only after the import. Imports go to all servers at once.

## Elsewhere

By reading, a player who is quarantined in the backup itself skips the check, and takes the same path.

## Proposed cure

Let the import say that the player comes in quarantine, and have `of_import` not migrate it. Its pending commands are then listed as lost, as they are now after the crash.
That changes a message between servers, and has not been tried. To take `39b9efd4` back would bring back [`restore-drops-held-commands`](restore-drops-held-commands.md), which loses commands.

## Test

[Its script](../../testing/reproductions/migrations/restore-ends-second-server.py) is expected to fail.
