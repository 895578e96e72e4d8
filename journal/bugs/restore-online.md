# A restore rolled back the players whom it promised to spare

Mended. Each leader now notes whom a new era logs out, and refuses that restore's imports for them.

## How it showed

`restore --while-online` says that online players keep their present states. All 40 of them went back to the backup, and the command printed "Restored 40 of 40 players".

## Cause

A restore begins a new era, which logs everybody out. The leader spared only those who had logged in again before their import came. In a small world the import wins that race.

## Fix

The entry that begins an era sets `Session::oldest_import` for each connected player, on every replica. The mark goes to the store with the player's row.
An import names the last era before its restore began, and is refused if the mark or the player's last login is later than that.

A list of online players, taken beforehand, was tried first. It misses a login between the list and the era, and needs every shard to answer at once.
Comparing with the present era alone is not enough either. The command line repeats its request for an era if the answer is lost, and the second era finds nobody online.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `a_restore_spares_whomever_it_logs_out_though_the_shard_moves_and_its_era_is_begun_twice`.
With real processes, `a_restore_while_online_leaves_online_players_their_present_states`.

## Cost

Up to six bytes in the row of a player who was restored, deleted or online at a new era. The log has a new kind of change, and `/v1/import` a parameter, `after`.

## The attack

By reading only: a login between the check and the new era, a stale status, shards in different eras, and a restore that is cut short and run again. None rolls back a player whom the guide says is spared.
An import that names no restore was [unsafe across eras](late-import.md#the-attack), and is mended.
