# Giving up one player's steps discarded other players' too

Mended. A new era gives up nobody's steps; only a request that names the player does.

## How it showed

Two players of one shard could not be replayed. `release 1 --accept-loss` also cost the second 108 to 257 saved steps, and nothing said so.
`restore`, `accept-store-loss` and `accept-loss` did the same to every such player.

## Cause

After a new era, each player in memory goes by way of the store, which takes only whole states. So a leader that entered an era took every unreplayed player back to its last whole state.

## Fix

Such a player is now *stranded*: it stays in memory, in quarantine, with its inputs, through any number of eras. A release on the right build replays it, and it then goes through the store like any other.
Its steps are given up, with a line in the log, only by `release --accept-loss` for that player, by its deletion, or by an import of it. Once the shard has left the steps' era, no further era is needed.

Refusing the release until the operator accepts the others' loss too was weighed. It would leave no way to keep them, and would block a store's recovery.

Logging a replayed state no longer raises a session's revision. It changes nothing, and a stale session must not outrank the store's row.

## Tests

In `crates/node/tests/behaviour/other_rules.rs`, `giving_up_one_players_steps_in_a_new_era_keeps_those_of_another` and `a_restore_or_a_deletion_gives_up_the_steps_of_only_the_player_whom_it_names`.
The first replaces `a_new_era_gives_up_the_steps_that_nobody_can_replay`, which asserted the bug.

## Cost

Commands, kicks and questions about commands get 409 for a stranded player, since the store may have a later state of it. A backup still fails on it, unless it is told to skip it. Servers have a new request between them.

## The attack

By reading only: each kind of request for a player who waits from an earlier era, a refused import, a repeated deletion and a second new era. None gives up steps that the operator did not name.
