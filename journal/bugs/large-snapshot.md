# `large-snapshot`: a snapshot of many large players holds up its worker

Open. A replica's snapshot is written in one pass. With a hundred players who each have thousands of commands, that makes the worker's other players late, and can cause a needless failover. Nothing is lost.

## How it shows

Three real servers with three shards imported 300 players with 4,096 pending commands each, and a new era then began at once. Followers that were still behind set their copies aside.
In both runs whose logs were kept, such a worker was silent for over 200 ms, and a shard changed hands. A profile showed it writing those players' commands. The servers shared four cores with etcd and the players.

In the node's test cluster, the pass in which a new follower is sent 200 such players takes 246 ms.

## Cause

A checkpoint is spread over passes, but a snapshot for a follower, or one that is set aside, is not. Each such player takes over a millisecond. They stay in memory only while they play, wait for the store, or have just been imported.

No fix was built.

## Test

The node's `known_issues::a_snapshot_of_two_hundred_large_players_makes_no_neighbour_late` is expected to fail.
