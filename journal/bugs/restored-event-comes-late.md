# `restored-event-comes-late`: a backup's event comes after later ones of its player

Open. A restore into a new cluster gives a backup's unread events, although the old cluster has dropped them since, and has given later ones. That breaks W2's order, and loses nothing.

It is what [`older-events-restored`](older-events-restored.md) leaves. A model found it by reading. Another showed it on real workers in memory, and not with real processes.

## Cause

A shard that has had no event takes all of a backup's (`CarriedEvents::in_order`, in `crates/types/src/events.rs`). Neither the backup nor the store says what the old cluster gave afterwards. Only the backend knows that. No mend has been tried.

## Test

`a_restore_into_a_new_cluster_revives_no_event_that_the_old_one_has_dropped`, in `crates/node/tests/behaviour/new_clusters.rs`, is expected to fail.
