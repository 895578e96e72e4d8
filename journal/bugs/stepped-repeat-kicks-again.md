# `stepped-repeat-kicks-again`

Mended. A late copy of a kick, with the `Idempotency-Key` of one that was done, kicked a player who had come back, if most clocks were stepped forward by over a second while that copy waited out its two seconds. The player needed a new token. No progress was lost.

A tester, a model, found it by reading the fix of [`kick-misses-stepped-token`](kick-misses-stepped-token.md), and showed it with real processes and libfaketime.

## How it shows

A player is kicked with a key, gets a new token, and plays. The same request then arrives again, and all three clocks are stepped forward by 3 s. The copy gets 204, and the player's client ends as kicked.

That happened in 6 runs of 7. With no step (`--control`) the player played on in 3 runs of 3, and so it did with the step in 3 runs of 3 on a build from before that fix.

## The promise

"Give every repeat of a kick or a release the same `Idempotency-Key`, or a copy that was held up on its way acts again" (docs/reference/api.md).

## Cause

`kick` (crates/server/src/http/players.rs) kicks again under a new key if the date has jumped during its wait. It cannot tell whether its own request acted, or only found its key done.

## Elsewhere

By reading, if that second kick fails with 503, the backend's repeat finds its key done, and gets 204 with the bar of the old date. That was not run.

## Fix

The leader now says whether the key was done already, and the route kicks again only if it was not. [The deadline](../decisions/deadlines.md) alone would not do, since the copy may come well within it.

The second kick has no deadline. The step may have carried the date past the first one's, and to stop there would leave the bar at the old date.

## What is left

A server's own repeat through a failover can also find the key done. If the clocks are stepped forward in those same seconds, the kick may miss the latest tokens. That is by reading.

## Tests

[The tester's script](../../testing/reproductions/stepped-repeat-kicks-again.py), and `a_late_copy_of_a_release_drops_no_later_command_even_at_a_follower_that_came_since` for the leader's answer.

## Cost

Servers have one more answer to give each other.
