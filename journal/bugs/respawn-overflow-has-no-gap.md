# `respawn-overflow-has-no-gap`

Mended. A step that reset its player, and then emitted more events than the ring holds, lost the earliest with no gap.

A tester, a model, found it with real processes. The leader inferred events from two states. It now hears each as it is emitted: see [`reset-wipes-own-events`](reset-wipes-own-events.md).

The tester's rules were in C. For those, it is mended only once they announce their events, and otherwise [still open](unannounced-events.md).

The test is `a_reset_that_overflows_the_ring_or_looks_like_a_checkpoint_loses_nothing_in_silence`, in `crates/game/src/events/finding.rs`.
