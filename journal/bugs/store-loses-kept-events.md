# `store-loses-kept-events`: a store that went back after `save-disks` was believed, and its events were gone

Mended. It broke W2, and the promise that a store's lost write is detected. A tester, a model, found it.

**How it showed.** The old servers had stopped in good order, so their disks had events and no players. The store failed over to a standby that lacked the run's writes. `status` called it ready, none of 220 events came, and `dropped` was 0.

**The cause.** Only shards with players were marked as salvaged, and a shard took a missing row for one without events.

**The mend.** Shards with events are marked too, and get one write, so the store is `behind`. The coordinator has the count of each cluster's events, and those that the row lacks are reported as dropped. That also covers a damaged row, and a table that an operator has dropped.

**Tests.** `events_that_the_store_has_lost_are_counted_as_dropped`, in `games/puck/bin/tests/world/unread_events.rs`.

**The cost.** If the store restarts between `save-disks` and the first start, that step must now be repeated even if the disks had no players. The coordinator has one more key, `adopted/event-counts`.
