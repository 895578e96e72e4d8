# `restore-ends-second-server`

Mended. `restore --quarantine` ran again a migration that its own check had seen to crash. With a few such players every server ended at once, and the restore stopped part way.

A tester, a model, found it with real processes.

## How it showed

The migration crashes on eight players as an old backup has them. Each has had a command, and is of the cluster's version by now. Each `restore` ended one server, until it named all eight and advised `--quarantine`. With that flag all four servers ended, in 3 runs of 3. With one such player a second server ended, in 3 of 3. Where the migration only returned an error, none did.

If a patch had quarantined the players' present states, all four servers restarted in place, in 2 runs of 2. That part came with `39b9efd4`.

## The promise

S12: a crash in the game's code costs at most one server for that player. And docs/operate/backup.md: `--quarantine` "restores them in quarantine".

## Cause

`of_import` (crates/node/src/serve/migration.rs) migrated the backup's state if the player had any record of commands, unless an incident was under the player's own ID. The check reports a crash under a hash of the state, and the player's own quarantine is recorded only after the import. Imports go to all servers at once.

## Elsewhere

A player who was quarantined in the backup itself skipped the check, and took the same path.
A player who was held already, for a step, kept that incident through the restore. So the next read ran the migration, which a tester showed too.

## Fix

An import says whether the leader may migrate it (`may_migrate`). The server that takes `/v1/import` forbids that in two cases:

- The state has a crash report from the check.
- The player comes in quarantine, and no command needs the migration (`left_unmigrated`, in crates/server/src/http/backup.rs). If one does, the check tries that player like any other, but its failure needs no flag.

Such an import [holds its player at once](large-restore-ends-servers.md) for the migration, even one who was held for something else (`follow_import`, in crates/node/src/serve/quarantine.rs).

Never to migrate a quarantined player would have been simpler. But that would lose the command that an operator sends to mend such a player, although its migration is sound.

## Tests

The first four in `sdk/host/tests/tally/restores.rs`. Three fail without the fix, and the fourth shows that the command is kept.
`no_read_migrates_what_an_import_might_not_although_its_player_was_held_for_a_step`, in `crates/node/tests/behaviour/migrations.rs`, also failed first.

## Cost

A field in a message between servers. For each quarantined player of an earlier version, the check and the import each read its present commands. The first way of doing that [lost some](refused-restore-loses-commands.md).
A command that reaches such a player between that reading and the import itself is listed as lost. A player who was held already cannot be read until its release, like any that is restored in quarantine.
