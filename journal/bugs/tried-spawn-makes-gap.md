# `tried-spawn-makes-gap`

Open. A step that emits on a fresh state which it throws away, and also fills its own ring, can be given a gap although nothing was lost.

A tester, a model, found it in the fix of [`reset-wipes-own-events`](reset-wipes-own-events.md).

A step that keeps that fresh state makes the same calls and ends in the same state, and does lose an event. So dropping the gap would make that loss silent.
A cure would repeat the step, and look at the ring at its first own emit. It was not built.

The test is `a_spawn_that_is_thrown_away_makes_no_gap_although_the_step_fills_the_ring`, in `crates/game/src/events/finding.rs`, which is expected to fail.
