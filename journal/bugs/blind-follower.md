# One server without etcd blocked other servers' failovers

Mended. Such a server vetoes no takeover that its map is too old to judge, and learns of its peers' restarts from the others.

## How it showed

One server of four could not reach etcd, and another froze briefly or was restarted. When a leader crashed 15 s later, six shards stayed without one for as long as the cut lasted.

## Cause

The follower judged a pre-vote by its old map, whose leader was alive. After a peer's restart it did not know the new incarnation, and dropped all of its datagrams.

## Fix

A pre-vote for an epoch that the map lacks is granted. Pre-votes play no part in safety.

A worker without the coordinator that hears gossip of a later incarnation asks the teller for that server's record (`Frame::AskMember`). The record is the coordinator's own, and only a later one is admitted.

## Tests

In the node's `lasting_faults.rs`, the three tests of a follower with an old map, one that never hears of its own claim, and one that learns of a peer's restart. The last has three servers, so no follower can be replaced.

The simulator never tells a worker that it lacks the coordinator, so it does not send the new frames. A build in which every worker asked for such records passed its seeds 0 to 3,999.

## Cost

Two new frames between servers, sent only while one lacks the coordinator.

## The attack

Somebody else cut one real server of four off from etcd, and then crashed and restarted, and stopped and restarted, each of the others. Every shard was served 3 s after each start. Two seconds after one more crash, all 64 players were playing.
Each of those orderly stops took about 20 s.

## What is left

A record goes in one datagram. That of a server with over about 90 workers, or 35 with IPv6, is larger than the usual MTU.
