# `released-missing-from-feed`

Open. A player who is released while etcd is away is left out of feeds with states.

A tester, a model, found it with real processes. It takes the release of a player who crashed a server, while etcd is away.

## How it shows

The release got 204 and the player played. All three feeds with `state=true` left it out, with no `missing_shards`. It was back once etcd was.

Runs that showed it: 2 of 2, with etcd killed in one and cut off in the other, and 0 of 1.

## The promise

"Each frame is whole" but for its `missing_shards` (docs/api.md).

## Cause

`recording_release` (in `server/src/http`) cannot clear the report, so the translator gives no position, and `sightings` (`feed.rs`) drops the player.

## Elsewhere

A read's `view`.

## Proposed cure

Let the leader say whether a player is quarantined, and never drop one silently.

## Test

[Its script](../../testing/reproductions/leads/released-missing-from-feed.py) is expected to fail.
