# `unrecorded-write`: an old copy of the store is believed if nobody remembers what it lacks

Open. A lost write goes unnoticed if the coordinator never recorded it, and every replica of its shard is lost too. No cure for the whole of it keeps the other promises, but [two could narrow it](#the-attack).

## How it shows

An offline player's second command is stored while the coordinator is away. Every disk is lost, and the store goes back to a dump from before that write. After `accept-loss`, the player is served with one command.

The loss itself is not silent. The shard is in a new era, the player is told at its next login, and the command's outcome is `lost`. What is missing is that the store be called `behind`, so that an operator looks for a later copy.

## Why no cure keeps the other promises

Take any design, and cut it off from the coordinator at some moment, when the store holds D. Either it goes on writing to the store, or it does not.

**If it makes no write until the coordinator is back,** as it must if each write is to be announced there first, it breaks promises that hold while etcd is down:

- [Play goes on](../docs/promises.md#what-checks-them). Those who leave could not be evicted, so memory would fill, or logins stop. And no [first visit](bug-only-visit.md) could begin.
- `node.store_online_every_ms` [bounds what the loss of every replica costs](../docs/store-failures.md), and a deleted player's row [is a tombstone within seconds](../docs/api.md#deleting-a-player).
- If etcd's data is lost, [an orderly stop writes the online players](../docs/store-failures.md#etcd-and-every-server-are-gone).

**If it does write,** there are two histories that are the same up to the cut. In the first, the store confirms a write, every disk is lost, and the store goes back to D. In the second, that write never reaches the store, and every disk is lost.
Afterwards the store holds D in both. The coordinator has heard nothing since the cut, so it is the same in both. The disks are empty, and the player is offline, so no client remembers anything.

The new servers therefore do the same in both. If they serve D, the first history shows this bug. If they refuse it, the second breaks the promise that no number of servers' crashes touches offline players, and that
[`accept-loss` resumes the shard](../docs/operations.md#stalls): a sound store, which has lost nothing, is refused until an operator gives up writes that never existed.
A note in the coordinator that a shard *may* write does not help. It has to be there before the cut, so it is there in both histories, and refuses every store after every such crash.

Only a party outside the cluster can know. A backend's receipts do, and [it can ask about them](../docs/api.md#commands).

## Tests

The node's `known_issues::a_lost_write_is_noticed_though_neither_a_replica_nor_the_coordinator_remembers_it` is expected to fail.
`offline::a_write_that_nobody_remembers_leaves_no_trace_but_its_loss_is_told` runs both histories, and finds the store and the coordinator equal, the command `lost` and the player told.

## The attack

A second reader checked the proof. The two histories do leave the same bytes, so no design that writes without the coordinator can tell an old copy from a sound one after the loss of every disk.

To refuse both would touch no offline player, though: it is a pause, and a false alarm after every such crash. It would tell an operator no more than `accept-store-loss` does now, which says that it cannot speak for the last writes before a loss of replicas.

The proof needs the coordinator to be away, and *every server's* disk to be lost. The bug is wider, and for the rest no cure has been tried or ruled out:

- **The coordinator is up.** Writes are recorded there once a second. A shard could record each before it counts as confirmed, and go on without that only in an outage. That costs a write to etcd for each to the store.
- **Other servers survive.** Only a shard's own replicas remember its last write. The others could hear of it too.
