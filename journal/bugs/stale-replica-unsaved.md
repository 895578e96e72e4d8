# `stale-replica-unsaved`: a server that has handed a shard over exits with 4, though all is stored

Mended. It was a false alarm, and nothing was lost.

## How it showed

The check of the promises broke O9 in the schedule `stop-all`, with seed 12001. etcd was frozen while shards were being rebalanced, and all six servers got SIGTERM.
Five exited with 0. The sixth waited 4 s, and exited with 4 and `unsaved=3`. It had just handed a shard over, and its heir had logged "leading before the coordinator has confirmed it".

## Cause

Until etcd names an heir, the placement still has the old leader as the leader. So that server holds the heir's log, and is none of the named followers.
An heir that has not been named answers no `Closing`, and it reported its progress only to the named followers. The old leader heard nothing, and so counted every player of its replica.

The same placement hid a second case. Such an heir commits nothing without the old leader, but it looked only at the named followers to see whether it was deserted.
If only the old leader stopped, the heir saved nobody first. The exit code of 4 was true then, but could have been avoided.

## Fix

A leader whose time has stopped reports to everyone to whom it sends its log, named or not. An heir that has not been named is deserted when any of the quorums that it commits with is about to stop.

What a replica needs to hear before it calls its players stored is unchanged: that the leader of its promised epoch has nobody left to write, with a log no shorter than its own.
So a server that heard from no leader still exited with 4, as with a spare replica of an epoch that had ended unknown to it. That has been mended since: [`unheard-replica`](unheard-replica.md).

## Tests

The node's `stopping::an_old_leader_hears_when_its_unconfirmed_heir_has_saved_everybody` and `stopping::an_unconfirmed_heir_saves_its_players_before_the_old_leader_stops_and_later_plays_on`.
Each first has the store refuse writes, and asserts that the old leader then counts every player.

## Cost

No change to a format or a protocol. An heir that has not been named stops time as soon as the old leader is about to stop, rather than when it has stopped.

## The attack

It found no false exit code of 0, and no needless stop of time. In 500 random histories, three servers closed in any order around such a handover, while the store, etcd and a link came and went.
In the 117 in which all said that they left nobody behind, the store had every confirmed tick. And an heir plays on if a follower stops that it can do without. Both are tests in `stopping`.

The cost can be seen if etcd is back within the 4 s that the old leader used to wait: its players now pause until then, and did not before.

With real processes, `stop-all` kept every promise with seed 12001, which first showed the bug, and with 12002 and 12003.
