# `uncarried-minority`: a few clients that cannot be carried wait for a cut to end

Mended. It cost only service, and was what [`minority-cut`](bug-minority-cut.md) left for clients that take no part in [carrying](../docs/carrying.md).

## How it showed

[The check of the promises](../reports/promises-fourth.md) broke T3 in the schedule `single`, with seed 12602 and 800 more players. One server's packets to the check's players were dropped, but not those to the others.
Three clients that cannot be carried waited for all 6.4 s. Those that can be paused for under 2 s. A client that was built from `9de5545` waited too, and servers still admit it.

## Cause

Such a client sends its Inputs only to the leader, so only a handover helped it. A worker hands its shards over only when most of its players complain: to believe a few would let cheats move shards.

## Fix

The follower poses as the leader. It cannot do so in a Notice, since the client takes only a route with a higher version, and would then ignore the true ones. But it takes any route from a Welcome.
So the leader [tells it to log in](../docs/protocol.md#without-taking-part), with a Reset by way of the follower. The follower carries that login unasked, and the Welcome names it first, under the true version. From there on it is carried like any other, and the leader is the only judge.

S8 holds as before. The cookie proves the address, a Welcome has at most five endpoints and is smaller than a Join, and a Probe of 96 bytes earns 9 more. Anyone could already forge a Reset.

## Tests

In the node's `older_clients`. The test that was expected to fail dropped every Input to a follower, which no real client does if its route names that one first. Its players now follow their routes.
The others cover each kind of cut, first logins, later routes, crashes, a slow leader and replayed Joins.

With real processes, ten clients that were built from `9de5545` played the schedule `some-cut`, seed 1. Their longest pause was 9.4 s before, and 0.99 s now.
In the case that first showed it, the longest pause is now 1.5 s. The check took each unasked carrier for a second owner there, and so reported O1. Once its client heeds that a Welcome names such a carrier twice, every promise holds.

## Cost

- The pause is about 0.8 s, with a login, and the client makes no inputs during that.
- Such a client never tries the direct path. It keeps the extra hop until its route changes or it logs in again, and pauses if its carrier fails. It counts as cut off meanwhile, so if most of a worker's players are, a handover brings them back.
- One whose first three Joins to the leader are merely lost is carried too.
- A worker remembers for 1.5 s to 3 s each session that it has redirected. The rate limits on logins bound that.
- A State's sender may now be a follower that the client has not asked. No byte of either protocol has changed.
- One that reaches no replica is carried too, but only after three rounds of its endpoints, which take over 2 s.
