# `reset-wipes-own-events`

Open. If one step or command emits an event and then resets its player, that event is lost with no gap.

A reader, a model, pointed out that [`respawn-loses-events`](respawn-loses-events.md) leaves this. The game has then erased the only copy before it returns. Only a call from the game into the engine could save the event, and rules in C have none. Emit after the reset.

The test is `an_event_from_just_before_a_reset_is_given_or_reported_as_a_gap`, in `crates/node/tests/behaviour/respawns.rs`.
