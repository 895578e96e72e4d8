# `deserted-with-a-spare`

Mended. With one follower, the store away and the spare server on probation, a stop paused players for almost 5 s.

## How it showed

A tester, a model, found it with real processes. It takes `node.followers = 1`, a server that is on probation for a fault that ended 13 s before, the store away, and one SIGTERM.

Every shard was `protected`, and one server of three got SIGTERM. Then 16 to 21 of 48 players, whose owner was well, stood still for 4.6 to 4.7 s, and the server exited with 4. The third server could have followed their shards all along, and did so as soon as the stopping one had gone.

Runs that showed it: 3 of 3, and 0 of 3 without the probation.

## Cause

`Copyset::demerits` ranked a follower that was draining and one on probation alike, so the drain gave up. The leader was then deserted, and waited for the store.

## Fix

A follower that is leaving ranks below one that has stepped aside. See [one ranking](../decisions/one-ranking.md).

## Elsewhere

The same rank serves a sole voter among zones. A leader that has no successor at all must still stop time while it saves its players.

## Tests

`a_server_on_probation_replaces_a_follower_that_is_leaving`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

None.
