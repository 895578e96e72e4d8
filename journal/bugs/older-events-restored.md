# `older-events-restored`: another cluster's backup can give an event after later ones

Open. It breaks W2's order, and loses nothing.

## How it shows

1. A backup holds unread events.
2. The cluster ends, and a new one adopts its store without the disks. The backend is told of the gap.
3. The players play, and the backend reads their new events.
4. The backup is restored. Its events now come for the first time.

By the code, the same follows if the old cluster dropped the events after the backup, by a loss or a full shard, and gave later ones. That has not been run.

It was found while [`dropped-events-revived`](dropped-events-revived.md) was mended. The test is `a_restore_revives_no_event_that_an_adoption_has_dropped`, in `games/puck/bin/tests/world/unread_events.rs`.

## The cause

A shard keeps no record of the last tick that it has given for each player, and a new cluster knows nothing of what the old one gave. It takes all of another cluster's events, which is right when it is new and the old one dropped none.

## Cures that are not built

- A shard that has had any event could refuse another cluster's. That covers the four steps above. But one early login, or a restore of the wrong file, would then cost a shard all the backup's events.
- `restore` could take the backend's last cursor of the old cluster, and leave out what that has passed. Only the backend knows what it has read, so the second case needs this.
