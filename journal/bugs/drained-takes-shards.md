# `drained-takes-shards`

Mended. After a crash in a small cluster, a drained server could become a shard's only follower.

## How it showed

A tester, a model, found it with real processes. It takes a drain, and then one crash in a small cluster.

There are three servers, and `node.followers = 1`. `drain 3` exits with 0 and says "It can be stopped". Server 2 then crashes, and server 3 becomes the only follower of all 16 shards. With the default of two followers, we saw the same once, after two of four servers had crashed in turn. This keeps play going, but an operator who trusts the page will stop or wipe a server that now has the only second copy of every online player.

Runs that showed it: 4 of 4. With no crash, 0 of 3.

## Cause

`best_follower` took any worker for a shard that lacked a voter.

## Fix

Once an operator's drain has emptied a worker, it ranks as unable, and counts as no spare in the status. `drain` says so if the other servers are then too few to survive a crash.

## Elsewhere

A server that drains for SIGTERM may still stand in. Nobody has been told that it is empty, and its exit code says what it leaves behind.

## Tests

`a_drained_server_takes_no_replica_until_it_restarts`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

With three servers, of which one is drained, another's crash stops play until either of the two restarts. Nothing is lost.
