# `looping-commands`

Mended. While JSON commands were read in processes of their own, each player whose command looped delayed everybody else's by half a second.

## How it showed

It is what [`json-view`](json-view.md#the-attack) left. Behind the looping commands of twelve players, another player's waited until eleven had been refused.

## Cause

A server ran two such processes at once, and a loop held one for a second. Nothing tells a command that loops from a sound one before it has run.

## Fix

Each command first gets a try of 20 ms. One that outlasts that waits in a second queue, for a try of a second. The first try counts only the time in which the process computes or sleeps, so that a busy machine does not put sound commands behind the loops.
A player's commands are still read one at a time, so it gets no other first try while one of its commands waits in the second queue.

## Tests

`several_players_commands_that_hang_the_parser_do_not_hold_up_anothers`, in `testing/end-to-end/server/brittle_game.rs`.

## Cost

Up to four such processes run at once, where two did. A looping command still takes its turn among the first tries, for 20 ms more than a sound one.
A sound command that needs over 20 ms, which is ten times what counts as slow, is read twice, and waits among those that loop.

## The attack

Nothing broke. On real servers, 20 players sent looping commands to one server without a pause, while three others sent sound ones, each twice. The sound ones took 14 ms in the median, and 0.5 s at most.
Then that server had to share one core with twelve busy processes, and they took 0.14 s, and 4.3 s at most. None of the 1,208 was refused, and each player had just as many pending as it had sent.
