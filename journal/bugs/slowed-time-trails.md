# `slowed-time-trails`: in slowed time, a player's world time trails by more than 2.4 s

Mended. A tester, a model, found it in clients' records. Steps were made with a world time up to 2.51 s old, where W1 and S11 allow 2.4 s.

## Cause

A slowed player's time may fall 30 ticks behind before it is set forward, because such a step is logged with its whole state. Those came on top of a full bank.

## Fix

It may trail by those 30 ticks only as far as the sum stays within a bank. To set the time further forward instead would make it lead once the bank was spent.

## Test

`the_world_time_of_a_step_in_slowed_time_trails_by_no_more_than_a_bank`.

## Cost

A player with a full bank has its time set, and its state logged, for every 0.2 s that it loses, and no longer for every 0.35 s.
