# `unheard-replica`

Mended. A server that heard from no leader exited with 4 at an orderly stop, although the store had all of its players. It was a false alarm, and nothing was lost.

## How it showed

It is what [`stale-replica-unsaved`](stale-replica-unsaved.md) left. A follower is cut off from its peers and from the coordinator. The others go on without it, save everybody and stop. It still counted every player of its old replica.

## Cause

A replica called its players stored only on its leader's word. Without that, its disk may be the last copy.

## Fix

A closed worker that has had no such word for 500 ms reads its players from the store (`crates/node/src/replica/store_search.rs`). So does a leader that can commit nothing, since it may have been deposed.
The store has only committed states, and within an era a player's versions only rise, through deletions and restores too. So a player counts as stored if its row is of the same era, and has no lower a version than the replica has now.

Every doubt still gives 4:

- A row of a later era may go on from an accepted loss, of which this disk has the only copy.
- A lower version may lack confirmed moves. A deposed leader cannot tell that its last steps were never committed.
- The store must have the shard's last known write, and no worker may lately have said that it is an old copy.

## Tests

In the node's `stopping`, `a_replica_that_hears_no_leader_leaves_nobody_behind_whom_the_store_has` and `a_leader_that_was_deposed_unknown_to_it_leaves_nobody_behind_whom_the_store_has`.
Three more guard against a false 0: with a row that is older or of another era, a store that is away or lacks a write, and an earlier save of a dead leader's players.
With real processes, `stop-all` 14000 broke no promise in one run. Its timing varies, so that run may not have met the case.

## Cost

No change to a format or a protocol. Such a worker makes one read for each player, 16 at a time for each shard. It stops at one who is not there, and asks for that one twice a second, so `unsaved` in its log may be too high.

## The attack

No false 0 was found in 35 stops of real servers under load, with both stores and both values of `node.saved`. Where all that were left had exited with 0, every disk was thrown away, the store was adopted, and no confirmed move or command was missing. Five stops could not be audited: three stalled, as they must after two crashes with `memory`, and in two the etcd of the trial had died.

| The server that stopped | Exit codes | Longest stop |
| --- | --- | --- |
| Frozen while the others saved everybody and stopped, and woken without etcd | 0 | 0.8 s |
| The same, with an old copy of the store put back meanwhile | 4 | 5.5 s |
| Frozen and woken while the others played on. Its disk was then thrown away | 0 | 0.4 s |
| Without etcd, just after a leader was killed, or after all others were | 4 | 7 s |
| Without etcd, while a leader was killed at a random moment of its save | 0 or 4 | 6.5 s |

By reading, a row may count here although its leader died before it had [recorded that write](unrecorded-write.md). The exit code is true then, but only the disks would make up for a store that lost that write later.
