# `plain-fields-hide-events`

Mended. Fields that happened to look like a copy of the events passed for a checkpoint, so a respawn lost its event with no gap.

A tester, a model, found it with real processes. The leader inferred events from two states. It now hears each as it is emitted: see [`reset-wipes-own-events`](reset-wipes-own-events.md).

The tester's rules were in C. For those, it is mended only once they announce their events, and otherwise [still open](unannounced-events.md).

The test is `a_reset_that_overflows_the_ring_or_looks_like_a_checkpoint_loses_nothing_in_silence`, in `crates/game/src/events/finding.rs`.
