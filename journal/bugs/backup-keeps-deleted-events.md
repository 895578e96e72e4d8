# `backup-keeps-deleted-events`: a backup held a deleted player's unread events

Mended. The manual had said that later backups hold only the tombstone. A tester, a model, found it.

**How it showed.** A backup from after the deletion had all 11 of the player's unread events in the clear, and its restore gave them.

**The cause.** A deletion leaves the shard's events alone, and `backup` wrote them all.

**The mend.** `backup` leaves out the events of each player whose tombstone it has written, and counts them as dropped.

To drop them at the deletion was rejected: W2 owes them to the backend, and they may be the player's last purchases. So a player who has started anew has no tombstone, and a backup has its unread events of both lives.

**Tests.** `a_deleted_players_events_are_a_gap_in_a_backup_which_two_restores_count_once`, in `games/puck/bin/tests/world/unread_events.rs`.

**The cost.** `backup` keeps the deleted players' IDs in memory.
