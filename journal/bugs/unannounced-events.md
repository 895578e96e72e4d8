# `unannounced-events`

Open. Rules in C that do not call `surefoot_emitting` can lose or repeat events when they reset their player. So can rules that emit on a thread of their own. In such rules in C, a rare halt can give a false gap. If they check their events against the rest of the state, any halt can, and servers may restart themselves.

It is what [`reset-wipes-own-events`](reset-wipes-own-events.md), [`checkpoint-hides-events`](checkpoint-hides-events.md) and [`altered-event-overruns-table`](altered-event-overruns-table.md) leave. It shows as the first two did, or as [`plain-fields-hide-events`](plain-fields-hide-events.md) and [`respawn-overflow-has-no-gap`](respawn-overflow-has-no-gap.md) did. An event from another thread is lost if the reset leaves the count as it was.

No cure is possible in the engine alone. A write that the same call then wipes leaves no trace, and a compiler may leave it out of the program.
A respawn that leaves the field as it was [can be found only on a state that the rules did not make](../decisions/finding-events.md#marks-that-rules-can-bear). Rules that crash on such a state [are shown none](spare-slot-ends-server.md), so their respawns are not found, and their halts cannot be told from respawns.

The two tests that begin `rules_that_announce_nothing`, in `crates/node/tests/behaviour/respawns.rs`, are expected to fail.
