# `second-rescue-drops-events`: a second `save-disks` replaced the events that the first had kept

Mended. It broke W2, with no gap reported. A tester, a model, found it.

**How it showed.** An operator started the new cluster too soon, began again, and gave `save-disks` each old cluster's disks in turn. Both runs promised their events. The first run's 220 never came. A repeat with fewer disks replaced a full run's events in the same way.

**The cause.** The store kept one text for each shard and adoption, and a later one replaced it.

**The mend.** Every command now joins its events to what the store has, in a part for each old cluster. [The decision](../decisions/carrying-events.md#repeats-merges-and-a-store-that-goes-back) has the options that were rejected.

**Tests.** `the_events_of_two_clusters_are_kept_together_and_counted_before_anybody_asks`, in `games/puck/bin/tests/world/unread_events.rs`; `runs_give_the_same_in_any_order_and_however_often_they_are_repeated`, in `crates/types/src/kept_events.rs`; and the simulator's `unread_events_outlast_a_chain_of_clusters`.

**The cost.** One more read of the store for each shard with events. The text has a new form. Earlier ones are still read, and an earlier build calls a new one damaged.
