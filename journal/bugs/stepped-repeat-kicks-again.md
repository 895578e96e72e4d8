# `stepped-repeat-kicks-again`

Open. A late copy of a kick, with the `Idempotency-Key` of one that is done, kicks a player who has come back, if most clocks are stepped forward by over a second while that copy waits out its two seconds. The player needs a new token. No progress is lost.

A tester, a model, found it by reading the fix of [`kick-misses-stepped-token`](kick-misses-stepped-token.md), and showed it with real processes and libfaketime.

## How it shows

A player is kicked with a key, gets a new token, and plays. The same request then arrives again, and all three clocks are stepped forward by 3 s. The copy gets 204, and the player's client ends as kicked.

That happened in 6 runs of 7. With no step (`--control`) the player played on in 3 runs of 3, and so it did with the step in 3 runs of 3 on a build from before that fix.

## The promise

"Give every repeat of a kick or a release the same `Idempotency-Key`, or a copy that was held up on its way acts again" (docs/api.md).

## Cause

`kick` (crates/server/src/http/players.rs) kicks again under a new key if the date has jumped during its wait. It cannot tell whether its own request acted, or only found its key done.

## Elsewhere

By reading, if that second kick fails with 503, the backend's repeat finds its key done, and gets 204 with the bar of the old date. That was not run.

## Proposed cure

Have the leader say whether the key was done already, and kick again only if it was not. Do not undo the fix: the bug that it mends needs no late copy, and lets a banned player in.

## Test

[The tester's script](../../testing/reproductions/record/stepped-repeat-kicks-again.py) is expected to fail.
