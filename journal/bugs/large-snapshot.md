# `large-snapshot`: a snapshot of many large players held up its worker

Mended. A replica's snapshot was written, and read, in one pass. With a hundred players who each had thousands of commands, that made the worker's other players late, and could cause a needless failover. Nothing was lost.

## How it showed

A developer, a model, found it while mending [`slow-upload`](slow-upload.md). Three real servers with three shards imported 300 players with 4,096 pending commands each, and a new era then began at once. Followers that were still behind set their copies aside.
In both runs whose logs were kept, such a worker was silent for over 200 ms, and a shard changed hands. A profile showed it writing those players' commands. The servers shared four cores with etcd and the players.

In the node's test cluster, the pass in which a new follower is sent 200 such players took 246 ms.

## Cause

Such a player's log of commands takes over a millisecond to write. Five places did that for a whole shard at once: a snapshot for a follower, the follower's reading of it, its first checkpoint, a copy that is set aside, and every checkpoint with `saved = "disk"`.
Other checkpoints took sixteen passes, but wrote at once each player who changed meanwhile.

## Fix

A session's log of commands is shared, and copied only if it changes while a snapshot holds it. A snapshot is first a *draft* (`crates/node/src/draft.rs`), in which each log of over 4 KB is only a hole.

- The disk's thread fills the holes. The op keeps its place among the others, so a copy is still set aside before its replica is replaced.
- A transfer fills them about 64 KB ahead of what it sends. Each piece ends between two sessions, and the follower reads it as it comes.

A snapshot without large logs has the same bytes as before, and so has everything on disk.

Spreading the work over passes, as other checkpoints do, was weighed and not built. A copy that is set aside must be on the disk before the checkpoint that replaces it, and players who play would all be written within one tick.

## Tests

In `crates/node/tests/behaviour/large_players.rs`. `a_snapshot_of_two_hundred_large_players_makes_no_neighbour_late` finds a pass of 170 ms if no log is left out of a draft, and none of 3 ms now.
It replaces a test that was expected to fail, and keeps its 20 ms for the passes of each tick. It takes each pass's least time in three runs, so that a stall of the machine cannot fail it, and leaves out the disk's thread. Two more tests check that copies, checkpoints and what is set aside are whole.

With real servers, one shard had 290 such players, the store was frozen, and a follower was restarted with an empty disk. Each build ran three times, in turn, on four cores.

| | The slowest pass, ms | Needless moves |
| --- | --- | --- |
| Before | 617, 1,163, 630 | 2, 3, 3 |
| After | no slower than those of the import: 25, 34, 37 | 0, 0, 0 |

One shard moved during the import, in one run of the six.

## Cost

A command that comes while a snapshot holds its player's log copies that log once. An input without commands pays nothing.

## What is left

With `saved = "disk"`, replies wait for the journal, and so for a checkpoint of that size to be written.
A worker whose links never seem quick copies 600 KB a second, so such a shard can take a minute to be protected again. [The suspects](../suspects.md) list both, and the import's long passes.
