# The store's run, and a mark on each shard

## The problem

A shard's log names its last write, so a shard that has its log notices an old copy of the store. A shard that has lost every replica has no such log.
Our answer had been to tell somebody else of each write: first etcd once a second, then etcd before any player counted as offline, then every other server while etcd was away, and then a file on each of their disks.
That needed pacing, 16 keys for each server, and the servers' own compaction of etcd. [`unrecorded-write`](../bugs/unrecorded-write.md) was still open, with a proof that nothing could close it. And [`merged-clone`](../bugs/merged-clone.md) was open because serials cannot tell two histories apart.

The proof said that the store holds the same bytes whether a write was lost or never made. **That was the wrong guess.** Only one of the two stores was restored, and a restore shows.

| Measured | Plain restart | Files put back | Dump restored |
| --- | --- | --- | --- |
| PostgreSQL's system identifier and timeline | same | same | same |
| `pg_postmaster_start_time()` | changes | changes | same |
| The file of `surefoot.shards` | same | same | changes |

So the start time and the tables' paths together name a *run*, within which the store cannot go back. The path, and not only the file's number, because `create database ... template` keeps the numbers. `surefoot store` draws a number at each start.

## The rule

`Request::check` in `crates/node/src/store.rs` is the whole of it.

1. The cluster writes only to the last run in a list in etcd. Each entry has a random mark. The store itself compares the run, in the write's own transaction.
2. Each write leaves the mark on its shard, and a leader writes once for each new mark even if it has no player. It has passed the usual check of its log's last write by then.
3. A shard that was salvaged believes the store only if it bears the last mark and is still in that run. Otherwise it is `behind`, until `accept-store-loss`.
4. A mark that the list lacks is a clone's. Such a run is never listed, the store is `foreign`, and `merge-store` refuses it.

Runs and placements reach a worker in etcd's order. So a deposed leader, whose log is out of date, learns that it is deposed before it learns of any later mark.

## The options

| Option | Why not |
| --- | --- |
| Wait for other servers to sync each write's serial | It narrows the window, and adds a fourth place that remembers |
| No list: believe a shard that was marked in the store's present run | It needs no etcd. But a copy that the cluster left, and that never stopped, would be believed when it came back. A deposed primary is such a copy. Nor would a clone show |
| Write to a run that is not yet listed, while etcd is away | The same copy again. It would let players be saved when the store restarts during an outage of etcd. We chose the wait, since nothing is lost by it |
| Refuse reads of an unlisted run too | Simpler by one condition, but a failover of the store would keep every login waiting for etcd. A shard that bears our last mark cannot be a clone's, so it is read |
| Let `merge-store` end a salvaged shard's doubt | The guide says to merge every copy, since an earlier one does no harm. A later copy need not be the latest, so a merge proves nothing, and leaves the marks alone |
| Have the client put the mark on each request, outside the node | Fewer lines in the node. But a request that a deposed leader had queued could then get a later mark, and the simulator would test an imitation |
| Trust the log after `accept-loss` if some replica was found | That replica may be an old one. `resume` is the word for the latest disks, and needs no mark |
| Keep `writes/disks`, so that the loss of `save-disks`'s writes is noticed | It would have kept all of the record's code. Those shards now count as salvaged |

## What it gains and costs

By itself, the change deleted the recorded and heard writes, `Write::Unrecorded`, `Frame::Written`, `heard.rs`, the pacing, the merge's comparison of rows and `--give-up-later-rows`, and made the compaction needless.
etcd gets one write for each start of the store, where it got up to 100 a second. A first login no longer waits for etcd, which could take 0.4 s for each of two writes.

- After `accept-loss`, a store that restarted in the same disaster needs a second word, though it has lost nothing.
- A store that restarts while etcd is away takes no writes until etcd is back. If etcd is lost for good, an orderly stop then saves nobody, and `save-disks` must.
- Each shard makes one empty write for each run and each leader.
- Servers with different values of `store.url` list their runs in turn, each once in 5 s at most, until that is corrected. The list is never trimmed, since any old dump may bear any mark.

**The simulator found one more cost,** in seed 7300992 of `--story within --store outages`. One server was cut off from etcd for good, and the store restarted. That server never heard of the new run, so its shards saved nobody, for ever. We had counted `Unlisted` as an answer, and so as health.
It is now a failure of its own, `unlisted`, so the rule for a server that alone lacks the store moves its shards. To pass the run on by gossip would have been quicker, but would let a deposed leader hear of a mark before it heard of its successor.

Seed 7300838 then had the store restart twice, with no write between, and etcd go away. The shard bore the mark before the last, so its reads waited for etcd. A read now looks for the mark that its leader has left.
A leader that has left none yet still looks for the last one, and so can wait for etcd after two such restarts.

**What is left.** A machine that is put back with its memory keeps its run. With etcd and every disk gone, an old copy is what the latest once was, and `adopt-store` is the word for that. A clone that only ever ran a build without marks shows only by its epochs.

## What was run

| Run | Result |
| --- | --- |
| A test of a backup on the live PostgreSQL, with real processes | Right in 3 runs of 3. At `f130a716`, the clone took all 20 players |
| Patroni 4.1.6 on etcd 3.7.5, with the primary frozen for 28 s, and 60 players who come and go | One run. No violation and no operator, and all 94 logins that waited were in within 2 s of the store's return |
| The 23 planted bugs of the store | Each is caught |

`store-09-read-before-the-fence` was not met in some 2,500 seeds, so it now has a test of the node.
We also planted a salvaged shard that ignores the run and goes by the mark alone. No seed met it, and rightly: the era's first write is refused as unlisted anyway, and the listing then changes the mark. So that patch is not kept.

## The schema

Version 3 adds one column. The first draft also added a function `surefoot.run()`, and gave `surefoot.write` three more arguments. We dropped that on reading what `pg_restore --clean` does: it drops the schema, which fails if that holds a routine that the dump lacks.
So the routines keep their argument types, and the first array has four numbers for each request. The call names its last argument, which has a new name, so that the old procedure of a restored dump cannot take a write without checking the run. Each new session upgrades what it finds.

`surefoot store` keeps the marks in a table of their own, which an older file gets when it is opened. Logs and snapshots are unchanged. A placement without `salvaged_in` has 0, unless a loss is being accepted.

## A later leader in the store

`Superseded` counted as a sign of health, since a deposed leader soon learns the rest. With [a restored etcd](../bugs/store-knows-better.md) it never does. A leader now confirms nothing from that answer until the store gives another.
We first meant to do that only if a current map lacked the term. But a leader that was rightly deposed can commit nothing anyway, so the condition would have bought nothing. Only the status waits, for 3 s, so that an ordinary failover does not show.

## Commits that are not safe

A PostgreSQL with `fsync` off or no synchronous standby got one warning. It is now refused unless `store.allow_unsafe_commits` is set, which is off because one failure can then lose saved players.

To check once for each connection is not enough, since patroni changes `synchronous_standby_names` under open sessions. Nor is a check before each commit: a commit that waits is let go, with no warning, when that setting is emptied.
So the settings are read before and after each batch of writes, which costs two round trips for a batch. Running servers play on, and report `not_saving`.

Any warning used to fail a commit. The one that matters has no code of its own and is translated, so it is known by its source file, `syncrep.c`.

## Online players

`node.store_online_every_ms` is now five minutes by default. As it was written, a crowd that had logged in together was written together, and each new leader wrote all of its players at once, since it could not know whose turn had been near.
Now a player's turn follows from its ID and the shard's clock, which is in the log. A new leader makes up only the turns since the last write in its log. One that has just loaded a snapshot, and seen no write since, still writes everybody.
A fixed margin of 10 s would have needed nothing from the log, but would have skipped the turns that fell in an outage of the store.

## Patroni on the v3 API

etcd 3.6 has no v2 API, and our recipe used that because [patroni 3.0.2 lost commits](store-backends.md#patroni) on v3. Changing only the key to `etcd3` would have brought that back.
We ran [the race itself](ledger-of-losses.md#patroni) again, with each release's own classes, ten times on etcd 3.4.23 and ten on 3.7.5:

| Patroni | The primary that woke took the key back |
| --- | --- |
| 3.0.2, which Debian 12 has | 20 of 20 |
| 3.1.2 | 0 of 20 |
| 4.1.6 | 0 of 20 |

So the recipe installs 4.1.6 with pip. The tests use 3.1.2, the last that takes a lease of 6 s, so that their timing is as it was. The lab refuses anything older.

## TLS for `surefoot store`

rustls has no pre-shared keys. Each `peers` secret gives an Ed25519 key, which both ends present as a raw public key. Certificates made at run time would have needed a library for that in every server, and dates.
The client names its key in place of a host, so that a store with two secrets can answer with the right one. It is about 50 lines longer than the handshake that it replaces, but has no cryptography of ours, and gains forward secrecy.
