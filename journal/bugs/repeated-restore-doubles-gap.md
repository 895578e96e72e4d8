# `repeated-restore-doubles-gap`: a second restore reported the backup's dropped events again

Mended, by the mend of [`older-events-restored`](older-events-restored.md). A tester, a model, found it.

**How it showed.** A backup with a full shard was restored twice into a new cluster. Of 8,520 events, 4,096 came and 8,848 were reported as dropped.

**The cause.** Each restore begins an era, and a shard added a backup's gap once in each.

**The mend.** A shard that has a gap of its own takes nothing from a backup, so it needs no memory of the exports that it has had. A `PUT` without `cursor` is still taken at its word in every era.

**Tests.** `a_deleted_players_events_are_a_gap_in_a_backup_which_two_restores_count_once`, in `games/puck/bin/tests/world/unread_events.rs`.

**The cost.** None beyond that mend's.
