# `trial-invents-events`

Mended. Rules that respawn at a certain count of events had an old event delivered at every step.

A tester, a model, found it in the first fix of [`respawn-loses-events`](respawn-loses-events.md). The repeated call now has the true count. The rules in `crates/node/tests/behaviour/respawns.rs` assert that.
