# `dropped-events-revived`

Mended. A restore into the same cluster gave events that an accepted loss had dropped, after the backend had read later ones of the same players.

[The check of the promises](../../reports/promises/19-d07d1808.md#what-broke) found it in `world-losses`, seed 2, where 37 events first came after later ones. The judge was right: W2 lets events be dropped if the gap is reported, and makes no exception to their order.

A shard took its own export back if it had accepted a loss since, or if its count of events had fallen. Nothing asked what the backend had read meanwhile. It now never takes its own export. [The decision](../decisions/carrying-events.md#into-the-same-cluster) has the other options.

With that, the same schedule and seed held every promise in one run of a dev build, and W2 in 89,161 checks.

The test is `a_restore_revives_no_event_that_an_accepted_loss_has_dropped`, in `games/puck/bin/tests/world/unread_events.rs`. Between two clusters the same fault was [`older-events-restored`](older-events-restored.md).
