# Carrying unread events over

## The problem

Events wait in their shard's replicas until the backend acknowledges them. A backup and `save-disks` took the players and left the events, [with a warning](../bugs/events-left-in-silence.md). So a site that was lost while its backend was behind lost confirmed events, though its disks or its backup could have held them.

W2 asks for three things: each player's events in order, each at least once, and any gap reported.

## Into the shard

One entry of the log puts a batch in front of the shard's own events, and sorts each player's. A shard takes one batch for each era.

| Option | Why not |
| --- | --- |
| Append the events one by one | A player who is back first would have its later events read first |
| Drop repeats by their keys alone | A late copy of the request would bring back what has been acknowledged, and count a gap twice |
| A new field in the snapshot, for the era that was taken | Another format to read for ever |
| **The shard's count of events jumps to the era times 2³²** | The count is in every snapshot already. The jump also voids the cursors that are out, which would otherwise acknowledge events unseen |

## From the old disks to the new shards

`save-disks` runs before the new cluster's first server, so the events must wait somewhere.

| Option | Why not |
| --- | --- |
| A file, and a command once the servers run | A step that can be forgotten, and players are back before it |
| In etcd | Up to 4,096 events for each shard, in a map that every server holds. A backend that reads none fills every shard |
| In the players' rows | An offline player's row is never read |
| A new kind of request from leaders to the store | It touches every login's path, in three stores, for something that happens once |
| **A table in the store, and a note in the coordinator of the shards that have a row there** | The leader's server reads the row as soon as the shard has written to the store, and none of its events is shown until then. No other cluster needs the store to give events |

The table is dropped when it is empty, because `pg_restore --clean` fails on a table that its dump lacks.

An event may be shown only once its state is saved. With every disk, the best replica's log is the truth, and its states are written. Without some, it may be a deposed leader's, whose last ticks had other events. A successor commits nothing without a second server, so that takes two missing disks. With two or more missing, an event is carried only if its player has since gone to the store. The rest are counted as a gap.
An earlier rule also carried what two replicas held, which [was unsound](../bugs/unsaved-events-rescued.md).

## Repeats, merges and a store that goes back

At first a later run replaced the row, and a missing row read as no events. That [lost events in three ways](../bugs/second-rescue-drops-events.md). A row now has a part for each old cluster: how far its best replica had got, that one's events and gap, and which of the events could not be shown to be saved. Every command joins what it has to the row. The better replica says which events there are, as it does for the players, and any run may prove one. So order and repeats do not matter.

| Option | Why not |
| --- | --- |
| A row for each old cluster, which a repeat replaces | A run with fewer disks would still replace a full one |
| Append with `CarriedEvents::extend`, and call `dropped` an upper bound | A repeat with one disk would report as dropped the very events that then come |
| The union of all runs' events | Built first. Seed 44 of the chains, with three followers, had a run that lacked one disk give an event which the best replica lacks. A later run with that disk replaces the player's row, and a union would keep the event |
| One count in the coordinator for each shard | If the store loses one cluster's events and then gets another's, the second hide the loss |

The coordinator has each part's count, so a part that the row lacks is reported as dropped. If the row still has an earlier run's part, `dropped` is an upper bound. `save-disks` also writes once to each shard that has only events. That leaves the run's mark and raises the serial, so the store's usual check and `merge-store` cover the events too.

## Into the same cluster

A restore into the cluster that the backup came from would repeat events that were acknowledged long ago, after later ones. A backend that keeps keys for a day would pay twice. So a shard ignores its own export.

At first it made an exception if it had accepted a loss since, or its count was lower than it had been. That [broke the order](../bugs/dropped-events-revived.md).

| After a loss | Why not |
| --- | --- |
| Take the backup's events if the shard has had none since | A second loss takes that knowledge too. And a full shard may have dropped them, and given later ones, before the first |
| Keep the last tick given for each player | A loss takes that as well. It would also make each read a write, and grow with the players |
| Count the backup's events as `dropped` | Most were probably acknowledged. `follows_loss` already says that some may be gone |
| **Take none, and report `follows_loss`** | The cost: a restore straight after a loss no longer gives events that it could have given in order. They are still in the file, and a `PUT` without `cursor` gives them |

A new cluster cannot know what was acknowledged after the backup, so it gives them all, unless [it may have given later ones itself](../bugs/older-events-restored.md). It tells that [player by player](../bugs/second-backup-loses-events.md).

## Under load

Four real servers with PostgreSQL and 16 shards held 40,000 to 45,000 unread events, with some shards full. All were killed. In three runs, 40 players were back before the backend's first read, and one server was killed during it.

| Way | Missing | Out of order | Dropped, as reported |
| --- | --- | --- | --- |
| `adopt-store` and `save-disks` | 30, 44 and 31, which new events pushed out of full shards | 0 | Exactly those, and the ones from before |
| A backup, into 32 shards | 0 | 0 | Exactly the ones from before |

## What it leaves

- A stop still writes no event to the store. `adopt-store` without the old disks loses them, says so, and the backend gets a gap.
- A restore into fewer shards can exceed 4,096 for one. The excess is a gap.
- The simulator's chains (`testing/sim/src/chain.rs`) run the real rescue, joins and shards. Only tests on real servers run the commands and the stores themselves.
