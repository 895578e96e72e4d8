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
That is 30,000 to 35,000 a second, and a miss. We blamed that PostgreSQL's `max_wal_size` of 256 MB, but with the shipped 8 GB, another machine [made 19,000 to 29,000](../../reports/logins-backups-idle.md#a-million-players-backup).

## The restore's roofline

These are for a million players, from the quickest of those runs, which took 34 s. The aim allows 25.

| Resource | A restore needs | That takes |
| --- | --- | --- |
| 32 cores | 123 s in PostgreSQL's three machines, 51 in the workers, 36 in the API and 13 in the command | 7 s |
| The one disk, which stands in for seven machines' | 17 GB, and up to 24 in the other runs | 19 s, and up to 43 |
| Checking the file, before anything is changed | One pass over 2.5 GB | About 3 s, by our estimate |

So the disk leaves almost no room, and the slowest run was simply as slow as it. A player of 1.3 KB is written about thirteen times. Three replicas journal its old state and then its new one, which is 7.5 GB.
Each machine of PostgreSQL fills new files of its log with zeros, and then writes the log and the table.

In the other runs the disk was idle for two fifths of the time. We think that is because each server has one connection for writes, on which a statement and its commit take turns. That is not shown.

| Not built | Would save | Why not |
| --- | --- | --- |
| Log only the new state of a player who is brought in to be imported | 3.7 GB | It needs a new kind of log entry |
| A second connection for writes | The idle time, at most | Operators have sized `max_connections` for the present number, and more connections make [a large fleet's batches](million-plan.md#the-store-at-full-size) smaller still |
| Larger batches of writes | Some of the same | With 80 servers behind one primary, they would come near the statements' limit of 4 s |

Try first a disk for each machine, as a real cluster has.
