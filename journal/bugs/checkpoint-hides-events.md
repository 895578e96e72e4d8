# `checkpoint-hides-events`

Mended. After a reset, a leader could misjudge how many events were new, if zeros and a checkpoint would both explain the field.

A tester, a model, broke the first cure for it, which [`respawn-loses-events`](respawn-loses-events.md) had. If the state held an exact copy of the field that a respawn then made from zeros, that respawn's event was lost with no gap.
And a return to a checkpoint with more events than the player had gave the old ones again.

The leader inferred events from two states. It now hears each as it is emitted: [`reset-wipes-own-events`](reset-wipes-own-events.md) has the fix, its cost, and what is left.

The test is `rules_that_reset_both_to_zeros_and_to_a_checkpoint_give_just_their_events`, in `crates/node/tests/behaviour/respawns.rs`, which was expected to fail.
