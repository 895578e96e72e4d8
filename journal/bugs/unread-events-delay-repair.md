# `unread-events-delay-repair`

Mended. On busy servers whose shards were full of unread events, shards stayed unprotected for over a minute after a crash.

A tester, a model, found it with real processes. Each of 256 shards held 4,096 events of 64 bytes, and the repair took 72 to 83 s.

A busy worker copies at a floor that went by its count of sessions alone. That floor now also covers, within 5 s, the events of the shards that await repair (`node/src/budget.rs`).
The script's repair now takes 6 s, in three runs of three. Going by all of their bytes was rejected, since it would change the rate for every game.

Long lists of commands are still not counted. Balancing is not hurried, as no shard is at risk.

The test is `a_slow_worker_repairs_shards_that_are_full_of_events_in_time`. It costs bandwidth: a worker with 64 such shards copies 4.5 MB a second more, even while its players are late.
