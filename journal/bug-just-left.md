# `just-left`: two crashes cost an offline player its last moves

Open. No number of crashes should touch an offline player, but one who has yet to be written to the store is only on its shard's replicas.

## How it shows

One follower misses a player's last moves. The player leaves, a read calls it offline, and the two other servers lose their disks. After `accept-loss` its state is an earlier one. Five seconds later, the same crashes cost nothing.
A player who has left while the store is away stays exposed for as long, and loses its whole visit with the last replica.

## Cause

A resting session is written after 2 s, in case its player comes straight back, and never while the store is away. [`lose-nothing`](bug-lose-nothing.md) made `accept-loss` say so.

To call a player offline only once it is written would mend the promise, and save no move. To write at once would shorten the time, and not end it. Neither was tried.

## Tests

The node's `known_issues::two_crashes_do_not_touch_a_player_who_has_left_a_second_ago` and the test after it are expected to fail.
