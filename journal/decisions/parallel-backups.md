# Backups of a large world

Backup and restore sent one request at a time, and moved 6,700 and 8,100 Skyreach players a second on a slower machine. The aim is 40,000.

Each row is 400,000 players with one state, on PostgreSQL with no standby, and four servers of one worker. The machine was busy, so the figures are rough.

| Build | Backup, players a second | Restore |
| --- | --- | --- |
| 16 requests at once, a shard to each thread | 32,200; 30,800 | 10,000; 18,100 |
| The shards take turns in the file, hex by SIMD, and BLAKE3 on large pieces | 81,700 | 43,200 |

The last three were not timed apart. In the first restore, each batch was all of one shard and the servers were mostly idle. In the first backup, hex took about a third of the CPU.

Putting `const-hex` in the place of `hex` everywhere looked harmless, but its serde writes `0x`. Two tests of old backups caught that, so only a player's state uses it.

A file is compressed only if its name ends in `.zst`, since the guide has always said that a backup is JSON lines. Equal states compress absurdly well, so these runs say nothing of the ratio.

[A million different players](../../reports/logins-backups-idle.md#a-million-players-backup) went about as fast, with two standbys too. They compress to 40%, which is little better than undoing the hex.
A restore over the same players was a third slower than into an empty store.

## At the store's pace

An import is confirmed once the replicas have it, and a shard let 2,048 players wait for the store. So a restore ran half a million ahead, which flattered its rate, and left logins no room.
In a repeat, the store needed 13 s more after a restore of 27 s. The next restore got a 503 after 87 s, in which PostgreSQL was nearly idle. Its logs were not kept, and two restores of 600,000 on five cores did not fail.
We think that the checkpoints of that backlog swamped the one disk, but have not shown it.

A shard now reads no player for an import while 320 wait. Three restores in a row then succeeded, and had everybody in the store after 30 to 35 s, where the earlier one had taken 40.
That is 30,000 to 35,000 a second, and a miss. This PostgreSQL has `max_wal_size` at 256 MB, where `deploy/postgres` has 8 GB, and shares a disk with its standbys and all the servers. Try those first.
