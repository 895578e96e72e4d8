# `checkpoint-hides-events`

Open. After a reset, a leader can misjudge how many events are new, if zeros and a checkpoint would both explain the field.

It is what [`respawn-loses-events`](respawn-loses-events.md) leaves. If the state holds an exact copy of the field that a respawn then makes from zeros, that respawn's event is lost with no gap.
And a return to a checkpoint with more events than the player now has gives the old ones again, as it always did.

Changing the supposed checkpoint on a copy told the cases apart, but showed sound rules states that they never make, and [crashed servers](../decisions/finding-events.md). Keep the field of events out of checkpoints.

The test is `rules_that_reset_both_to_zeros_and_to_a_checkpoint_give_just_their_events`, in `crates/node/tests/behaviour/respawns.rs`.
