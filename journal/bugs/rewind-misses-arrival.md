# `rewind-misses-arrival`

Open. With several view servers, a rewind can find a teleported player in neither place, for a few ticks.

A tester, a model, found it with real processes. It takes plain use, with several view servers.

## How it shows

Players are teleported between far places, with six view servers. Across 15 of 32 teleports, rewinds of 1 m around both ends had the player in neither place for 3 to 6 ticks. Those answers had 200, `trailing: 0` and no missing shards.
With one view server the player is always found. The page's last limit admits such a miss only for "a radius near the whole range", and this is at any radius. By reading, the hole is as long as the line, so up to 2 s across a failover.

Runs that showed it: 4 of 4, and 0 of 3 with one view server.

## The promise

W3, and "A player who moved faster than 200 m/s along an axis is placed at `after`" (rewind.md).

## Cause

`divide` (`view/src/frame.rs`) tells a view server only of the players who are near its tiles now. So `Layer::ends` (`view/src/history/layer.rs`) takes one who has arrived for one who has logged in, whose "line begins where it ends".

## Elsewhere

`History::rewind` counts as `trailing` only the players of its own tiles, though the page says "near or not". So a late player who arrives can change an answer that had `trailing: 0`.

## Proposed cure

Have each read give a player's time at the last read, and each part the shard's own count of late players.

## Test

[Its script](../../testing/reproductions/world/rewind-misses-arrival.py) is expected to fail.
