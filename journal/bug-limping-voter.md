# `limping-voter`: a follower that ran only in snatches held up a failover

Mended.

## How it showed

In the simulator's seed 2 of `--then-crash --faults lossy,limp`, a server that ran for 10 ms in every 94 became a follower, and its leader crashed. The players paused for 2.6 s.

## Cause

A takeover needs each follower's pre-vote. That one excused every pause of its own, so its 220 ms of patience lasted for over 2 s.

## Fix

A follower also grants a pre-vote once it has not heard its leader for 0.8 s by the clock, if it has run for a quarter of its patience meanwhile. It does not suspect anybody sooner by itself, and a pre-vote binds nobody.

## Tests

The simulator's `a_crash_ten_seconds_after_any_lasting_fault_is_a_single_crash` failed without it.

## Cost

None was found.
