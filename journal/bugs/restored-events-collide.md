# `restored-events-collide`: a restore took a new cluster's own events for repeats of the backup's

Mended. It lost events with no gap reported. A tester, a model, found it.

**How it showed.** The same ten players played in a new cluster before the restore. Each cluster had 110 unread events under the same keys, with other contents. Only the backup's came, and `dropped` was 0.

**The cause.** Every cluster that is founded on an empty store begins in era 0, and equal keys passed for equal events.

**The mend.** A shard compares whole events. It keeps its own, which the backend may have been shown, and counts the backup's as dropped. `restore` says how many, and the file still has them. The same holds [once the backend has acknowledged them](second-backup-loses-events.md).

To found each cluster in the era of its date would keep the keys apart, and was not built. Era 0 is how a leader knows that a login is of a wiped world, and the checker judges first logins and rewinds only there. So a new cluster's own events from before the restore can still have keys that the backend has had from the old one: see [`new-cluster-reuses-keys`](new-cluster-reuses-keys.md).

**Tests.** `another_clusters_event_under_a_known_key_is_counted_as_dropped`, in `crates/types/src/events.rs`, and `another_clusters_event_under_a_known_key_is_left_out`, in `crates/node/src/state/event_queue.rs`.

**The cost.** None that was measured.
