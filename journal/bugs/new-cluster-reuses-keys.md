# `new-cluster-reuses-keys`: a new cluster's events can have the keys of the old cluster's

Open. It is what the mend of [`restored-events-collide`](restored-events-collide.md) has left, and was found by reading.

**How it would show.** A cluster is founded on an empty store, for a restore, and players play in it first. A backend that remembers the old cluster's events takes a new one for a repeat, if its player emitted at the same tick in both. That is likely only for events at a spawn. After the restore, or after `adopt-store`, ticks are in a later era.

**The cause.** Every cluster that is founded on an empty store begins in era 0.

**The cure to try.** Found each cluster in the era of its date. A leader takes era 0 to mean that no login can have been forgotten (`node/src/serve/login/handshake.rs`), a first takeover needs no date there, and the checker judges first logins and rewinds only there. Each of those needs the founding era in its place.

**Test.** `the_events_of_a_cluster_that_is_founded_anew_have_later_ticks_than_the_last_ones`, in `games/puck/bin/tests/world/unread_events.rs`, is expected to fail.
