# `json-view`

Mended. The game's JSON code runs on a watched thread, and a player on whom it fails costs one server.

## How it showed

A backend that tried the next server ended three of four. No disk was sealed, so 24 of 32 shards stayed stalled. A loop there holds an HTTP thread for good.

## Cause

`view` and `parse_command` in `crates/server/src/rules.rs` run on the HTTP threads, which no watchdog watches. Only panics are caught.

## Fix

`crates/server/src/translator.rs` runs all of the game's code that the HTTP API needs, with a watchdog like a worker's. A crash or a loop is reported, with the call `json` or `parse`, and the disks are sealed. Slow calls are reported too, and end nothing.

Until a reported player is released, no server shows the game its state, so a read has no `view`. If the call was `json` or `parse`, its commands must be given as `hex`.

## Tests

`reading_a_player_whose_json_crashes_costs_one_server` and `a_player_whose_json_loops_or_is_slow_is_quarantined_and_can_still_be_read`, with real servers.

## Cost

One thread makes all of a server's JSON views, where two did. A player who was quarantined for a loop or a crash is read without its `view`.

## The attack

A second reader found two faults, and both are mended. Each has a test with real servers, which fails without its fix.

**Reads could quarantine honest players.** Only a step paid an excess off or counted as usual, and this thread made none. So in a game whose JSON takes 3 ms, any player who was read often enough was quarantined.
A view now counts as a step does: `nobody_is_quarantined_for_being_read_in_a_game_whose_json_is_costly_for_all`.

**One command that was sent to everybody ended a server for each.** Its report now has a hash of its JSON, and every server refuses that command until the player is released:
`a_command_that_crashes_the_parser_costs_one_server_however_many_players_it_is_sent_to`.

**Commands that differed still ended a server each.** While a report of the call `parse` stands, no server now runs the game's `Deserialize` itself. `crates/server/src/parser.rs` starts a process for each command, two at a time.
A crash there gives 400, a loop gives 503 after a second, and nobody is quarantined. It costs the start of a process for each JSON command, until the release:
`different_commands_that_crash_or_hang_the_parser_cost_one_server_in_all`.

A third reader attacked those processes on real servers. They inherit no socket, and none outlived a killed server by more than its second.

**One player's looping commands held up everybody's.** Behind 16 of them, another player's waited 7.8 s. A player's commands are now read one at a time, which leaves the other process free:
`one_players_commands_that_hang_the_parser_do_not_hold_up_anothers`. Several players whose commands loop still delayed the others, by half a second each. That has been mended since: [`looping-commands`](looping-commands.md).

**A sound command got 400 if its process was stopped from outside,** as systemd does to all of a server's at a restart. A backend takes that for final, even of a repeat whose first copy was applied.
That now gives 503, as does a process that ends before it reaches the game's code: `only_the_games_own_code_gets_a_command_refused`.

**A fourth reader found another 400 for a command that had been taken.** Once its player was reported, a repeat was refused before anybody looked at its key, though [a known key gives its receipt](../../docs/reference/api.md#commands).
Before it refuses a command's JSON, a server now asks the owner for that key: `a_repeat_gets_its_receipt_though_its_players_json_is_no_longer_read`.
So such a refusal costs a read, and is a 503 while that player cannot be read.

**A fifth reader found that this asked by an ordinary read,** which hides a deleted player. So a confirmed command of one still got 400. Nor does a read wait for [the floor](two-old-disks.md), as a confirmation must; that was not run.
The server now sends `Request::Receipt`, which the leader answers just as it does a repeat: `a_repeat_whose_json_is_refused_gets_its_receipt_after_a_deletion_too`.
Pending and applied commands, and those of players whom a restore had replaced or spared, got the same receipt with either JSON.

A sixth reader found nothing. On three real servers, either JSON got the same receipt after the owner's crash, 8 s after a deletion, after a restart of all, and in a new era.
A new key, an empty one and a deletion's got 400, and made no player.

## What is left

The first command whose JSON crashes the game's `Deserialize` is blamed on the player that it was for. Such commands for several players, which reach several servers before the first report does, end each of those servers once.
That is within [S12](../../docs/concepts/promises.md), as it is for steps that crash at once: one server for each player, and no shard waits for an operator.
`commands_that_crash_every_parser_at_once_cost_a_server_each_at_most_and_no_move` sends one to every server.
