# `unsaved-events-rescued`: `save-disks --others-are-lost` gave events that were never saved

Mended. It broke W2. A tester, a model, found it.

**How it showed.** With three followers, a leader and one follower were cut off, and the others went on. Only the two cut-off disks were left later. The backend got 13 to 15 events under the keys of others that it had had.

**The cause.** Two holders passed for a commit. With three followers that takes three, and a learner's disk never counts.

**The mend.** The count of holders is gone. A successor commits nothing without a second server, so if at most one server's disks are missing, the best replica is of the last history. Otherwise only the events of players who have gone to the store are carried, and the rest are a gap.

To go by `node.followers` would be unsound, since leaders can differ in it and the disks do not say who voted.

**Tests.** `after_a_crash_an_event_is_a_gap_if_the_missing_disks_could_have_had_a_later_leader`, in `games/puck/bin/tests/world/unread_events.rs`, and the simulator's `unread_events_outlast_a_chain_of_clusters`.

**The cost.** Without two or more servers' disks, the unread events of all players who were in memory are reported as dropped, though most were saved. With one missing, more are carried than before.
