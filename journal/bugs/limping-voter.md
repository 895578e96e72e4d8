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

## The attack

Nothing broke. **The model covers it,** since it has no pre-votes: any server may claim at any moment (`Step::Claim`), and so every rule for granting one only picks among its runs. Its tests pass.
The recovery quorum is as it was. Granted pre-votes decide only whether to claim, and the candidate then starts from an empty quorum, which only answers to its own fence fill.

The node's `pauses::a_follower_that_wakes_helps_nobody_to_depose_a_leader_that_runs` has one follower deaf to the leader, and the other asleep for up to 3 s at a time, in which it loses all that the leader sends. No claim is made.
It fails if pre-votes are granted freely. It does not fail without the quarter of the patience, so no test shows the need for that.
