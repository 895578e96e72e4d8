# `drained-takes-shards`

Open. After a crash in a small cluster, a drained server can become a shard's only follower.

A tester, a model, found it with real processes. It takes a drain, and then one crash in a small cluster.

## How it shows

There are three servers, and `node.followers = 1`. `drain 3` exits with 0 and says "It can be stopped". Server 2 then crashes, and server 3 becomes the only follower of all 16 shards. With the default of two followers, we saw the same once, after two of four servers had crashed in turn. This keeps play going, but an operator who trusts the page will stop or wipe a server that now has the only second copy of every online player.

Runs that showed it: 4 of 4. With no crash, 0 of 3.

## The promise

`docs/restarting.md`: a drained server "takes no shard again until it restarts."

## Cause

`best_follower` (`node/src/placement/copyset.rs`) takes any worker for a shard that lacks a voter, before it tests for `Draining`. That is on purpose, and the page does not say so.

## Elsewhere

We saw it only follow, and never lead.

## Proposed cure

Never choose a drained worker. `drain` may then need a flag for a cluster whose other servers could not survive a crash.

## Test

[Its script](../../testing/reproductions/operator/drained-takes-shards.py) is expected to fail.
