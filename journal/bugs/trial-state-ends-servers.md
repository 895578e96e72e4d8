# `trial-state-ends-servers`

Mended. To find events, a leader showed sound rules a count or a field that they never make, and every server crashed.

A tester, a model, found it in the first fix of [`respawn-loses-events`](respawn-loses-events.md). The repeated call now differs only in an old event. The rules in `crates/node/tests/behaviour/respawns.rs` assert that.
