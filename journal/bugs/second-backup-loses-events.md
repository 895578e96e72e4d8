# `second-backup-loses-events`: a second restore gave none of its events, and counted none

Mended. It lost events in plain use, and came from the mend of [`older-events-restored`](older-events-restored.md). A tester, a model, found it.

## How it showed

A move was rehearsed with one backup, and the backend read its events. Nobody played. The final backup was then restored, and about half of all events never came. The gaps had `dropped: 0`.
Four test players in the new cluster likewise cost other players their events.

## The cause

A shard did not know whose events it had let go. So once it had let any go, it took none from a backup, and logged no gap either.

## The mend

A shard keeps the tick and index of each player's last event that was acknowledged or dropped (`crates/node/src/state/event_history.rs`).

| A backup's event | Is |
| --- | --- |
| Later than all of its player's in this shard | Given |
| Unread here, or no later than the player's last that has left, if the backup has that very event too | A repeat, which is neither given nor counted |
| Any other | Left out, and counted as `dropped` |

A log entry begins the history, at the first acknowledgement or restore. No leader logs it while the world is closed, so an upgrade can still be taken back.

| Option | Why not |
| --- | --- |
| One bound for the shard: the latest `world_time` that it has let go | It is 0 in a game without surroundings. And one test player would still cost all others their events |
| Note only whether the events that left were carried ones | The right file may be the earlier one. Nor does it help with test players |
| Keep the history in memory only | A restart or a handover between the two restores would lose it |

## What is left

Without a whole history, a shard still takes none of a backup's events, but now counts them as `dropped`. That is so in four cases:

- It has had a loss accepted, even in the middle of a restore. The loss takes the history too, so nothing says what the backend has read.
- It has let go of events of over 4,096 players.
- It let events go under an earlier release.
- Its queue overflowed before its first acknowledgement or restore.

`dropped` is an upper bound. Each restore counts what it leaves out, although the backend may have had that from a later backup, or have been told of it before.

## Tests

`a_second_backup_gives_its_later_events_although_the_first_and_a_strangers_have_been_read`, in `games/puck/bin/tests/world/unread_events.rs`, and those of `crates/node/src/state/event_queue.rs`.

## The cost

A new log entry, and about 22 bytes in a shard's snapshot for each player who has had an event: 90 KB at most, and nothing from the 4,097th player on. Until then, each event that leaves costs every replica one lookup in a map. That time was not measured.
