# `unannounced-events`

Open. Rules in C that do not call `surefoot_emitting` can lose or repeat events when they reset their player. So can rules that emit on a thread of their own. If such rules in C assert the value of their last event, they can end servers.

It is what [`reset-wipes-own-events`](reset-wipes-own-events.md) and [`checkpoint-hides-events`](checkpoint-hides-events.md) leave, and shows as they did, or as [`plain-fields-hide-events`](plain-fields-hide-events.md), [`respawn-overflow-has-no-gap`](respawn-overflow-has-no-gap.md) and [`erased-event-ends-servers`](erased-event-ends-servers.md) did. An event from another thread is lost if the reset leaves the count as it was.

No cure is possible in the engine alone. A write that the same call then wipes leaves no trace, and a compiler may leave it out of the program.

The two tests that begin `rules_that_announce_nothing`, in `crates/node/tests/behaviour/respawns.rs`, are expected to fail.
