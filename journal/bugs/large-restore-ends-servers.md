# `large-restore-ends-servers`

Mended. A restore of ordinary size still ran the migration of players who came in quarantine. If that was what they were held for, every server ended, and the restore stopped part way. It took no fault. It is what [`restore-ends-second-server`](restore-ends-second-server.md) had left.

A tester, a model, found it with real processes.

## How it shows

`patch --quarantine` holds 16 of 30,000 players, whose migration crashes. A backup is made, and restored into a new cluster. Three or all four of the servers end, in 3 runs of 3, as they did before `68ba2f78`. With `--control`, which has only those 16 players, none does.

A restore of 1,000 players over a slow link that was interrupted with Ctrl-C ended them too, about a second later.

## The promise

S12, for players whose migration has ended a server already. And journal/bugs/restore-ends-second-server.md: a player who comes in quarantine is not migrated without need.

## Cause

The import leaves the player unmigrated, but not yet held: `restore_bars` (crates/server/src/http/players.rs) sends `Bar` only once all imports of the request are answered. Meanwhile the leader writes the player's row: at once if over 256 rest (`is_due`), and otherwise after a second. `position` (crates/node/src/serve/eviction.rs) then calls `migration::attempt`, since the player is not in quarantine.

## Elsewhere

By reading, `restore --quarantine` takes the same path for states that have crashed its check, and so does a player whose `position` crashes, with no patch at all. A login or a read can also come between the import and the bar. `ad2a6d36` covers only players who were held already.

## Fix

An import that may not be migrated quarantines its player itself, before the state is logged (`follow_import`, in crates/node/src/serve/quarantine.rs). That also covers states that have crashed the check.

Any other player who comes in quarantine is still held only by the later `Bar`. So a crash of `position` [remains a suspect](../suspects.md).

## Tests

`the_row_of_an_import_that_might_not_be_migrated_is_written_without_a_migration`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

None.
