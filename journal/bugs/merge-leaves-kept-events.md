# `merge-leaves-kept-events`: `merge-store` brought the players back, and not the kept events

Mended. It broke W2, with no gap reported. A tester, a model, found it.

**How it showed.** The store went back just after `save-disks`, and the operator merged the later copy. All players were back, and none of 200 events came.

**The cause.** The merge copied rows and facts only.

**The mend.** It first joins the other copy's events of each shard that it takes. A shard with events alone now has a later serial too: see [`store-loses-kept-events`](store-loses-kept-events.md).

**Tests.** `a_merge_brings_back_the_events_that_the_store_has_lost`, in `games/puck/bin/tests/world/unread_events.rs`.

**The cost.** Three calls to the stores for each shard with events.
