# `deserted-with-a-spare`

Open. With one follower, the store away and the spare server on probation, a stop pauses players for almost 5 s.

A tester, a model, found it with real processes. It takes `node.followers = 1`, a server that is on probation for a fault that ended 13 s before, the store away, and one SIGTERM.

## How it shows

Every shard was `protected`, and one server of three got SIGTERM. Then 16 to 21 of 48 players, whose owner was well, stood still for 4.6 to 4.7 s, and the server exited with 4. The third server could have followed their shards all along, and did so as soon as the stopping one had gone.

Runs that showed it: 3 of 3, and 0 of 3 without the probation.

## The promise

While the store is away, "Everyone in memory plays, reconnects and fails over as usual, and servers can restart" (docs/store.md), and T3.

## Cause

`Copyset::demerits` (node/src/placement/copyset.rs) ranks a follower that is draining and one on probation as equally unfit, so `improved` finds nothing better, and the drain gives up. When that follower closes, `Closing::is_deserted` stops the shard's time, but `refill_target` replaces only followers that are down or stuck. The stopping server then waits out `STORE_PATIENCE` (server/src/serve/shutdown.rs), and the players wait with it. With the store up, a stop during a probation paused them for 0.8 s, in one run.

## Elsewhere

By reading, a server that still leads shards when its drain gives up freezes them for the same 4 s. With zones, a sole voter can be in this position with two followers.

## Proposed cure

A cure is to rank a draining follower below any other that can replicate, and to recruit a voter as soon as the last one says that it is closing.

## Test

[Its script](../../testing/reproductions/core/deserted-with-a-spare.py) is expected to fail.
