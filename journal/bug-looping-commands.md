# `looping-commands`

Open. While JSON commands are read in processes of their own, each player whose command loops delays everybody else's by half a second.

## How it showed

It is what [`json-view`](bug-json-view.md#the-attack) left. Behind the looping commands of twelve players, another player's waited until eleven had been refused.

## Cause

A server runs two such processes at once, and a loop holds one for a second. Nothing tells a command that loops from a sound one before it has run.

## Tests

`several_players_commands_that_hang_the_parser_do_not_hold_up_anothers`, in `testing/end-to-end/server/brittle_game.rs`, is expected to fail.

## What is left

All of it, and nothing was built. More processes would take the workers' cores. A short first try, with a second queue for those that outlast it, would shorten the delay, which would still grow with the number of players.
