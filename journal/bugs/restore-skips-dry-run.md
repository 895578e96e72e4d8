# `restore-skips-dry-run`

Mended. A restore replaced sound players by states that the game could not migrate, and reported success.

## How it showed

A tester, a model, patched to a version that could take every present state, and then restored an older backup. It printed "Restored 10 of 10", and every read got 409.

## Cause

Only a patch tried the migration, and only on the states of its own time.

## Fix

Before it begins its era, `restore` sends each state that another version, level or rules saved to `/v1/try-players`. That migrates and validates it. If any fails, the command lists those players and changes nothing, unless it is given `--quarantine`.
A player who was in quarantine at the backup is not tried.

The states are tried one request at a time, on the thread that runs the game for the API. A crash there ends one server, and is reported under a hash of that state, which alone is barred until its release. At first it barred every state, and so every later restore (`backup-crash-bars-restores`).

A restore does not end a quarantine, even one for the state that it replaces. That stays the operator's word. Pending commands are not tried, so a `migrate_command` that panics on one still quarantines its player afterwards.

## Tests

`a_restore_replaces_nobody_if_the_game_cannot_take_the_backups_states`, in `sdk/host/tests/fragile_patches.rs`.

## Cost

The file is read a third time, and the states that need trying are sent twice.
