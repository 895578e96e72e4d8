# `withholders-slow-time`: clients can slow the time of a congested worker

Open. On a worker that is congested, but applies every input that it gets, clients that withhold their inputs make time slow for all of its players. No client should be able to ask for that.

A model knew of it when it built [slowed time](../decisions/slowed-time.md#what-is-left). Another showed it on real workers and clients in memory, and not with real processes.

## Cause

The controller steers by the share of its players' time for which inputs were applied (`Evidence::served`, in `crates/node/src/health/shedding.rs`). It cannot tell an input that was never sent from one that was lost.
[The hush](../decisions/hush.md) bounded how deep each cut can be. That does not keep slowing from beginning.

## Test

`clients_that_withhold_their_inputs_do_not_slow_the_time_of_a_congested_worker`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail. With ten honest players the rate stays at 100%. If five withhold, it falls to 2%.
That depth is the test's: its workers stay congested however little they are sent.
