# `reset-wipes-own-events`

Mended. If one step or command emitted an event and then reset its player, that event was lost with no gap.

## How it showed

A reader, a model, pointed out that [`respawn-loses-events`](respawn-loses-events.md) left this. A step that emits "died" and then respawns gave no event.

## Cause

The leader looked for events in the state, after the call. The game had erased the only copy by then.

## Fix

`Events::emit` now tells a listener on its thread (`game/src/events/listener.rs`), and rules in C do so through `surefoot_emitting`. Every emit on the player's own state is delivered. One on a copy is delivered if the state ends up with it.
The state, the log and the protocol are as they were. [The decision](../decisions/finding-events.md) has the other designs.

## Elsewhere

It also ends [`checkpoint-hides-events`](checkpoint-hides-events.md). Rules in C that make no such call are [still open to both](unannounced-events.md).

## Tests

`an_event_from_just_before_a_reset_is_given_or_reported_as_a_gap`, in `crates/node/tests/behaviour/respawns.rs`, was expected to fail, and now asks for the exact events. The tests in `game/src/events/finding.rs` cover copies and threads, and `rules_in_c_keep_an_event_that_their_own_reset_wipes` real servers.

## Cost

A step can no longer take an event back by putting the player's state back. In return, an ordinary step runs once again, and not twice.
