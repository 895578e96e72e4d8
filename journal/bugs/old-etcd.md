# `old-etcd`: servers started on a restored coordinator

Mended.

## How it showed

etcd was snapshotted, a server was cut off, and play went on. All were stopped, etcd was restored, and that server and one other started first.
15 to 23 of 100 players were rolled back, untold, and the later replicas were deleted. If only restarts lay between the snapshot and the restore, every shard stalled, `accept-loss` could not resume them,
and some 420 datagrams in 3 s repeated a nonce.

## Cause

A server that started believed whatever map it found. The old map named the cut-off server, whose sealed disk was proof by itself, and an epoch was granted twice.
So was an incarnation, which with a count from 0 made the nonce between peers.

## Fix

A server refuses to start, before it registers or any worker touches a replica, if one of these shows a write that the coordinator lacks:

- **Its own file** of the versions that it has seen (`server/src/serve/seen.rs`). Other servers' writes on the copy could raise a shard's version to where it was. So within a second of a change each server also writes a key of its own, its bookmark, and keeps that version too.
- **A replica on its disk** with a later epoch than the map has granted. This covers a file that is missing, damaged or 250 ms behind.
- **The player store,** if a shard has written there in a later era or epoch (`server/src/founding.rs`). A server that starts while the store is away asks it later, and objects then.
- **Another server's objection** (`coordinator/src/history.rs`). A server that finds a write missing leaves one in that coordinator. Servers that had started on it seal their disks and end.

The message names the two ways back, which [the guide](../../docs/internals/going-back.md) describes. An objection belongs to its server, which takes it back when it next finds nothing missing.
Otherwise one server that had run on a copy could bar the latest data for good.

A worker numbers its datagrams from a random point among 2^47, so an incarnation that is given twice has other nonces.

## Tests

In `testing/end-to-end/server/going_back.rs`, `an_old_coordinator_is_refused_by_all_and_its_latest_data_loses_nothing` meets each of the four refusals, and then follows the first way back.
`a_server_that_could_not_tell_ends_once_another_can_and_a_new_cluster_has_every_player` follows the second, and `a_server_that_started_without_the_store_ends_once_that_shows_the_coordinator_to_be_old` covers a store that comes late. In the node, `takeover::an_incarnation_that_is_given_twice_repeats_no_nonce`.

## Cost

While the map changes, each server syncs a small file four times a second and writes to the coordinator once a second. A start reads each log once more.
A restored coordinator stops the cluster even if the writes that it lacks were harmless.

## What is left

If every server that saw a later map is absent, and the store is away or has had no write from a later leader, the others run on the copy until one of those servers starts, or the store returns before they have used its epochs again.
Every byte that they can read is then what it would be had the absent ones crashed at the moment of the snapshot. The cluster must fail over in that history, so no design could refuse in this one.
That proved too much: [`unseen-restore`](unseen-restore.md) narrows the case.

Only in that case can an incarnation be given twice. Two runs of `n` datagrams then share a nonce with a chance of `n` in 2^46. An epoch can be given twice too, and with it the nonces of replies to a client that is still connected.

## The attack

A second reader followed both ways back with real processes, on etcd and on a directory, repeating each command. Both lost nothing. Nor did a start on the disks, store and coordinator of `9de5545`, stopped or crashed.
No server was refused in 42 rounds of restarts, alone and together, some with the store away or etcd killed. Three things broke, and are mended. Each test failed first.

- **One slow start ended a healthy cluster.** A server's next process connected to etcd, and was held up while the last one stopped. It took news that was only late for lost writes, and objected. It now catches up first: `embedded::a_write_that_another_process_has_only_just_seen_is_not_taken_for_lost`.
- **A server that the store had warned left no objection,** because it ended before it read its own disk. One that could not reach the store ran on: `going_back::a_server_that_cannot_reach_the_store_ends_once_one_that_can_is_back_with_its_disk`.
- **A restart took back an objection that rested on the store,** if that was away: `going_back::an_objection_that_rests_on_the_store_is_not_taken_back_while_the_store_is_away`.

What is left cannot be noticed while a minority of the servers may start without the store, as it may today.

**A disk from a clone of the cluster that has run further ends every server,** and must. Call the clone the original and the original a restored copy, and every byte is the same, but then the servers are running on a fork.
They seal their disks, and lose nothing once that server has started without the disk: `going_back::a_disk_from_a_clone_that_ran_further_ends_every_server_and_loses_nothing`.
