# `leavers-prolong-overload`: players who leave an overload cause failovers, and pauses of 17 s

Mended. A tester, a model, found it with 1,500 players at an eighth of their time, of whom all but 60 left. Play was whole only 19 to 23 s later, and up to 98 shards failed over with no fault.

## Cause

A session that rests first gets its whole bank as fillers, and slowed time leaves every bank full. The budget counted fillers for each shard, and not time. So a pass took over a second, and followers took the worker for dead.

## Fix

Those steps are [owed](../decisions/owed-steps.md), and get 2 ms of each pass, after the players who stay. The debt is fixed once the player has gone, and the time that it takes is no load to the overload controller.
To forgive the bank would let a cheat withhold, leave and return all through a slow spell.

In the tester's run, play is now whole after 4 s, with no failover and pauses of 0.6 s.

## Tests

`a_crowd_that_leaves_in_slowed_time_makes_no_pass_long_and_has_every_input_stepped`, and `the_fillers_of_a_crowd_that_falls_silent_make_no_pass_long_and_forgive_no_time`.

## Cost

The leavers stay in memory until their steps are made, which took up to 20 s in that run. A player's time stops while it waits for that.
