# `restored-quarantine-ends-servers`

Mended. After a restore into a new cluster, one read of players who were in quarantine because their migration crashes ended every server.

A tester, a model, found it with real processes. It takes `patch --quarantine`, a backup, a restore into a new cluster and one `/v1/read`.

## How it showed

`patch --quarantine` sets 24 players aside whose migration crashes, and a read of them gets 409. A backup is restored into a new cluster, with no flag and no warning. All 24 are in its quarantine. One `/v1/read` of them ends all four servers. A read of one such player ends one server.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, which restores into the same cluster.

## The promise

"Each such player is then quarantined with its old state intact ... A read of it or a new command gets 409, but exports and backups have it", and only "a loop or a crash that the dry run did not meet" ends a server (docs/operate/patching.md). S12 holds by its letter: each player ends one server of the new cluster.

## Cause

`migration::run` (crates/node/src/serve/migration.rs) spares a quarantined player's migration only if the incident's `call` is `Migrate`. A backup has no reason, and `kick::restore` (crates/node/src/serve/kick.rs) records `Call::Step`. `restore_players::try_all` skips quarantined players, so nothing warns.

## Elsewhere

By reading: a new command, and a question about pending commands, take the same path. The restored incident's cause is `Error`, so whatever spares `view` after a loop or a crash by the cause is blind too.

## Fix

A restored quarantine counts as one for the migration if the state is of an earlier version. So no read, command or question runs that migration until the player is released.

## Tests

`a_read_does_not_migrate_a_player_who_was_restored_in_quarantine`, in `sdk/host/tests/tally/failures.rs`.

## Cost

Such a player cannot be read until its release, even if it was quarantined for another reason.
