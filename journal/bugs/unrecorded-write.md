# `unrecorded-write`: an old copy of the store is believed if nobody remembers what it lacks

Mended, by [knowing the store's run](../decisions/store-runs.md). A shard that has lost its log believes only a store that has not restarted since the shard was marked.
The node's `store_runs` and the end-to-end `store_runs` test that, and the simulator's `store-11` bugs are caught. The two tests that were expected to fail are now `an_old_copy_is_refused_though_no_replica_survives_and_the_latest_loses_nothing`.

The rest of this page is the first fix, which is deleted, and a proof that no other existed. The proof is wrong where it says that the store is the same in both histories: only one of them was restored.

## How it shows

An offline player's second command is stored while the coordinator is away. Every disk is lost, and the store goes back to a dump from before that write. After `accept-loss`, the player is served with one command.

The loss itself is not silent. The shard is in a new era, the player is told at its next login, and the command's outcome is `lost`. What is missing is that the store be called `behind`, so that an operator looks for a later copy.

The same happened with the coordinator up, since it was told only once a second, and with other servers alive, since only a shard's replicas remembered.

## Fix

A write that the store has confirmed waits until the coordinator has its serial (`eviction::finish_write`). Only then are its players called offline, evicted, or welcomed for the first time.
A write whose serial is lost before that is one that the cluster never relied on, as if the crash had come a moment sooner. One record serves all of a server's workers and shards.

If the coordinator is away, or has taken over 0.4 s, the leader sends the serial to every other server and goes on. It repeats that four times a second until the coordinator has caught up.
A server that has heard it asks the store for it if it comes to lead the shard, and has it recorded once the shard's leader is down.
It also saves what it has heard to a file, four times a second, and has that recorded when it next starts (`server/src/serve/heard.rs`).

**A request that changes nothing lifts nobody.** A repeated command or deletion, or the release of a player who is not in quarantine, used to bring the player into memory, and so into the new era. There it outranked its row in the latest copy. Each is now answered from the row.

**A merge looks for what a new era left out.** It took a shard whole from the copy with the later era, and said of the other that it had no later write. It now reads such a shard in both, names the players who are further on in the earlier era, and overwrites none of them without `--give-up-later-rows`.

## Cost

- Peer protocol 15.
- A first login, and a read that waits for a write, take one write to the coordinator longer. As an outage of it begins, one write of each shard waits for up to 0.4 s.
- While players come and go, a server writes to the coordinator more than once a second. Its records are 10 ms apart for each member, or more if they are large, and 200 ms at most: so up to 100 a second in all up to 20 servers, and 5 a second for each server beyond. A write may wait for as long.
- In an outage, a worker with such writes sends each other server 4 to 20 datagrams a second, and each server syncs a small file up to four times a second.
- A merge across eras reads those shards in both copies.

## What is left

The coordinator is away, and every server that was sent the serial has missed it, or has ended within 250 ms, or has lost its disk, or starts only after the loss is accepted. The simplest case is the loss of every server, for which no cure keeps the other promises.

Take any design, and cut it off from the coordinator at some moment, when the store holds D. Either it goes on writing to the store, or it does not.

**If it makes no write until the coordinator is back,** as it must if each write is to be announced there first, it breaks promises that hold while etcd is down:

- [Play goes on](../../docs/concepts/promises.md#what-checks-them). Those who leave could not be evicted, so memory would fill, or logins stop. And no [first visit](only-visit.md) could begin.
- `node.store_online_every_ms` [bounds what the loss of every replica costs](../../docs/recover/recovery.md), and a deleted player's row [is a tombstone within seconds](../../docs/reference/api.md#deleting-a-player).
- If etcd's data is lost, [an orderly stop writes the online players](../../docs/recover/recovery.md#the-cluster-is-gone).

**If it does write,** there are two histories that are the same up to the cut. In the first, the store confirms a write, every disk is lost, and the store goes back to D. In the second, that write never reaches the store, and every disk is lost.
Afterwards the store holds D in both. The coordinator has heard nothing since the cut, so it is the same in both. The disks are empty, and the player is offline, so no client remembers anything.

The new servers therefore do the same in both. If they serve D, the first history shows this bug. If they refuse it, the second breaks the promise that no number of servers' crashes touches offline players, and that
[`accept-loss` resumes the shard](../../docs/recover/recovery.md#a-shard-is-stalled): a sound store, which has lost nothing, is refused until an operator gives up writes that never existed.
A note in the coordinator that a shard *may* write does not help. It has to be there before the cut, so it is there in both histories, and refuses every store after every such crash.

**The latest copy comes too late for a player who has gone on from the old one,** by a login, a new command, a kick or the like. It is then in the new era, and replaces its row if the latest copy is put back while it is in memory.
Until then the servers cannot act otherwise than on a sound store, as above. Afterwards there are two histories, each with confirmed progress that the other lacks, and no rule joins two states of a game. So one is lost, whichever is kept.
We keep the one that was shown last, and the other's commands are `lost`.

To keep the later copy's row instead would only change the loser, from the last writes before the crash to all that has been confirmed since. Nor can a leader set that row aside, or tell of this conflict in particular.
It sees a player of one era and a row of the era before, just as for everybody who has logged in and is not yet written. To tell them apart, each session and row would have to name the version that it was lifted from.
The row is not replaced unasked, though. The latest copy lacks the new era's first write, so it is `behind`, and only `accept-store-loss` lets the shard write to it. That says that rows will be replaced, and to keep a dump, and the player is told of a loss.

Only a party outside the cluster can know. A backend's receipts do, and [it can ask about them](../../docs/reference/api.md#commands).

## Tests

The node's `unrecorded` has five, each of which failed first: for a read and a first login with the coordinator up, and for other servers with it away, with it silent, and after their own restart.
`salvage::nor_does_one_for_whom_a_request_changed_nothing` failed first, and the end-to-end `store::a_write_in_an_outage_of_the_coordinator_is_remembered_though_every_server_has_crashed` fails without the file.
`store::a_merge_names_the_later_rows_that_a_new_era_left_out_and_overwrites_none_unasked` covers the merge.

The node's `known_issues::a_lost_write_is_noticed_though_neither_a_replica_nor_the_coordinator_remembers_it` is expected to fail.
So is `a_player_who_goes_on_from_an_unnoticed_old_copy_loses_nothing_when_the_latest_is_put_back`.
`offline::a_write_that_nobody_remembers_leaves_no_trace_but_its_loss_is_told` runs both histories, and finds the store and the coordinator equal, the command `lost` and the player told.

## The attack

A second reader checked the proof. The two histories do leave the same bytes, so no design that writes without the coordinator can tell an old copy from a sound one after the loss of every disk.

To refuse both would touch no offline player, though: it is a pause, and a false alarm after every such crash. It would tell an operator no more than `accept-store-loss` does now, which says that it cannot speak for the last writes before a loss of replicas.

That reader also saw that the bug was wider than the proof, which led to [the fix](#fix).

### The attack on the fix

It had caused two bugs, and both are mended. The figures are from three servers, 256 shards and a real etcd, with one run of each on a busy machine.

**The records filled etcd.** Each one listed all of its server's shards, in 3.5 KB, and etcd keeps every version for up to two hours. With 400 players who came and went, its file grew by 472 KB a second, and by 353 KB with six readers of the API and `saved = "disk"`.
That reaches etcd's limit of 2 GB in under two hours. Now a server writes to 16 keys in turn, in a shorter form, so a record holds little but news. One that answers wait for has only their floors, and a large one is followed by a longer gap.
The same runs gave 31 and 19 KB a second. The coordinator's `growth::records_that_are_waited_for_do_not_fill_etcd` holds the worst case of 256 shards to 0.5 GB for each kind. The old form has no gap to give that test, so only the runs above showed the failure.

The keys are `writes/ID/N` and `floors/ID/N`, and the old ones are still read. When all shards have news at once, a first login or an answer may wait 200 ms for its record.

**They still filled it with over 256 shards or 50 servers,** since that gap is the longest. A longer one would make a sound etcd count as slow in a large cluster, and so bring this bug back there.
So the servers count the bytes that they watch go by, and have etcd compact all but the last 32 to 64 MB (`coordinator/src/etcd/compaction.rs`). That holds for any size. The cost is a shorter history for etcd's other users.
`growth::the_history_in_etcd_stays_small_however_much_is_written` failed first, on a real etcd.

If etcd refuses to compact, the gap has no longest value, and all members together write 100 KB a second at most. With over 40 servers, writes then count as if etcd were slow, and views may miss frames.
etcd 3.4.23 has no such refusal to provoke, so only unit tests cover the retries and the gaps.

**A slow etcd broke T5.** A first login waits for two writes, and each waited for up to 1 s. With 460 ms on the way to etcd, 98.5% of 400 first logins were in within 2 s, and the slowest took 2.6 s. With 750 ms it took 3.0 s.
A write now waits 0.4 s, after which the slowest took 0.94 s, at five delays from 100 to 750 ms. The cost is that an etcd which is slower than that counts as away. The node's `unrecorded::a_slow_coordinator_keeps_no_newcomer_waiting_for_two_seconds` failed first.

The rest held, with `saved = "disk"`, and the store was never called `behind`:

| Tried | Found |
| --- | --- |
| An orderly stop with etcd frozen, while players came and went | Every server exited with 0, after 3.5 s |
| A server killed while etcd was frozen, and started after it | No violation, and all 1,302 logins within 1.5 s |
| A start on the disks, store and etcd of a build from before the fix | No violation, and no new era |
| etcd with its alarm `NOSPACE` | Logins, kicks and an orderly stop went on. etcd 3.4 still took our nested transactions, so there the history would have gone on to fill its disk |

More than five servers, and hours of uptime, were not tried.

A further attack on those two mends, with real processes, broke neither. Five servers wrote 2,469 records to their 160 keys while they were drained, killed, frozen and cut from a stuttering etcd, and no shard's latest serial there ever fell.
With etcd stuttering during a storm of 300 more logins, the slowest took 1.03 s.

The generator's tests have a stand-in for the coordinator that recorded no write, so each first login there waited 0.4 s, and `a_flood_sends_at_its_rate` failed. It now records them, and the test is as it was.

### The attack on compaction, the file and the lifts

**A command that was refused for want of room still lifted its player.** It is now refused before the player enters memory. `salvage::a_command_that_finds_no_room_lifts_nobody_into_a_new_era` failed first.
A later attack read the other requests, and found that [a release did so too](salvaged-rows.md).

The rest held, with real processes under load. Large values under the cluster's prefix brought the compactions about.

| Tried | Found |
| --- | --- |
| A server frozen across a compaction, with one etcd, and with three that had users, of which one was frozen too | Its watch was cancelled, and it caught up within 0.3 s |
| Servers killed while etcd was filled and compacted, with a member down | All was protected again within 0.6 s, and no step or command was lost |
| etcd put back to before a compaction | Every server noticed |
| patroni on the same etcd, with its standby frozen across a compaction | The standby followed on, and later took over |
| Every server killed in an outage of etcd | No new era, and the latest store was `ready` |
| The same on an old copy, with one disk of four left | `behind` after `accept-loss`, and `accept-store-loss` brought it back |

Relays were not tried across a compaction.

## Is a fix left?

**None for the old copy that is believed,** once etcd was away and every disk that heard is lost: [the two histories](#what-is-left) leave the same bytes.
Two windows could still be narrowed, at the price of waiting: a write could wait until other servers have synced its serial, and `accept-loss` until every member has started.

**None for the player who goes on from it** that loses nothing, since two confirmed histories cannot be joined. One step is left to try, and needs new formats for rows and snapshots: to record what a player was lifted from, so that a leader could name the conflict and set the other row aside.
