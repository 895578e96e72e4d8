# `middle-clock-loses-time`

Mended. If servers' clocks differed by a few milliseconds, the world time of one server's players jumped by about 60 ms every half minute. No release had this bug.

A tester, a model, found it with real processes. It takes no fault, and came with the fix of `fast-clock-runs-players-ahead`.

## How it showed

Three clocks run at one rate, with offsets of 0, -5 and +5 ms. The time of each player of the middle server jumps after 15 to 45 s, and again later. The others' never does.
The script's game has no rule that depends on the time, and the clients that were looked at counted no correction.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, where the offsets are 0. The programs from before the fix: 0 of 1.

## The promise

A player's time jumps only if "an outage has cost it ticks", and that "is a correction if anything depends on the time" (docs/build/world.md; S9).

## Cause

By reading: `WallClock::own` (crates/node/src/wall_clock.rs) is the difference of two clocks that are each cut to a millisecond, so it flickers by one. At the middle server it is the median.
`vote` takes each fall for a slew and holds the shards' clocks, and no rise gives that back. They lose about 2 ms a second. With equal clocks, as in tests on one machine, the peers' readings hide the flicker.

## Fix

Rises of up to 50 ms are set off against falls. Only a slew to below where the date has lately been holds the shards' clocks.

## Tests

`a_clock_that_flickers_does_not_pass_for_one_that_runs_fast`, in `crates/node/src/wall_clock/tests.rs`.

## Cost

None.
