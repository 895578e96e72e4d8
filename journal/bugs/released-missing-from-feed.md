# `released-missing-from-feed`

Mended. A player who was released while etcd was away was left out of feeds with states.

A tester, a model, found it with real processes. It takes the release of a player who crashed a server, while etcd is away.

## How it showed

The release got 204 and the player played. All three feeds with `state=true` left it out, with no `missing_shards`. It was back once etcd was.

Runs that showed it: 2 of 2, with etcd killed in one and cut off in the other, and 0 of 1.

## The promise

"Each frame is whole" but for its `missing_shards` (docs/reference/api.md).

## Cause

`recording_release` (in `server/src/http`) cannot clear the report, so the translator gives no position, and `sightings` (`feed.rs`) drops the player.

## Fix

The leader has worked out each position already, to see who is in the box, and now sends it with the player. So the feed runs no `position`, and has no way to drop anybody.

## Elsewhere

Such a player still has no `view`, in a read or a feed, until etcd has the release. That shows, and it is safe: no server could report a second crash of the JSON code meanwhile.

## Tests

`a_player_who_is_released_while_the_coordinator_is_away_is_in_the_feed`, in `testing/end-to-end/server/feeds.rs`.

## Cost

Up to 30 bytes a player between servers, and one call of the game less.
