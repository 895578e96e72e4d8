# `slow-repair-in-overload`: repair took 13 to 30 s in an overloaded fleet

Mended in the two causes that reading found. The fleet's run has not been repeated, so there may be a third.

A tester, a model, killed one of nine or ten servers that had 500,000 players and no admission. Shards were protected again after 12.7 and 14.4 s, where T3 says 10.

## Cause

A pass gave copies the bytes of 5 ms at most, however long it took. With passes of 25 ms, a worker copied at a fifth of its least rate. That rate also fell with slowed time, even when CPU was short and the link had room.

## Fix

A pass gives the bytes of all its time, up to an interval (`node/src/io/budget.rs`). Only a shortage of network lowers the least rate.

## Test

`a_slow_worker_copies_at_its_floor` now also has passes of 25 ms.

## Cost

An overloaded worker spends its time on repair sooner, so its players have less of it meanwhile.
