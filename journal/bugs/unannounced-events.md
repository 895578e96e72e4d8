# `unannounced-events`

Open. Rules in C that do not call `surefoot_emitting` can lose or repeat events when they reset their player. So can rules that emit on a thread of their own. If such rules in C also assert that their last event agrees with the rest of the state, they can end servers.

It is what [`reset-wipes-own-events`](reset-wipes-own-events.md), [`checkpoint-hides-events`](checkpoint-hides-events.md) and [`altered-event-overruns-table`](altered-event-overruns-table.md) leave. It shows as the first two did, or as [`plain-fields-hide-events`](plain-fields-hide-events.md) and [`respawn-overflow-has-no-gap`](respawn-overflow-has-no-gap.md) did. An event from another thread is lost if the reset leaves the count as it was.

No cure is possible in the engine alone. A write that the same call then wipes leaves no trace, and a compiler may leave it out of the program.
A respawn that leaves the field as it was [can be found only on a state that the rules did not make](../decisions/finding-events.md#marks-that-rules-can-bear). Rules that never reset are spared all of that but a copy of an event in a slot beyond their count.

The two tests that begin `rules_that_announce_nothing`, in `crates/node/tests/behaviour/respawns.rs`, are expected to fail.
