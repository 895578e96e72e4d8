# `kept-events-not-counted`: `status` and the alerts left out the events that `save-disks` had kept

Mended. It lost nothing. A tester, a model, found it.

**How it showed.** Ten seconds after the start, `status` counted no event, while 220 waited in the store.

**The cause.** A shard took its events only when a backend asked for them.

**The mend.** Each server has the shards that it leads take theirs as soon as they can, and a backend's request starts nothing.

**Tests.** `the_events_of_two_clusters_are_kept_together_and_counted_before_anybody_asks`, in `games/puck/bin/tests/world/unread_events.rs`.

**The cost.** Each server looks at its copy of one key ten times a second. Events that wait for a store which is `behind` are still not counted, and `status` then says that it is.
