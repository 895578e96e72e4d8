# `rewind-misses-arrival`

Mended. With several view servers, a rewind could find a teleported player in neither place, for a few ticks.

A tester, a model, found it with real processes. It takes plain use, with several view servers.

## How it showed

Players are teleported between far places, with six view servers. Across 15 of 32 teleports, rewinds of 1 m around both ends had the player in neither place for 3 to 6 ticks. Those answers had 200, `trailing: 0` and no missing shards.
With one view server the player is always found. The page's last limit admits such a miss only for "a radius near the whole range", and this is at any radius. By reading, the hole is as long as the line, so up to 2 s across a failover.

Runs that showed it: 4 of 4, and 0 of 3 with one view server.

## The promise

W3, and "A player who moved faster than 200 m/s along an axis is placed at `after`" (rewind.md).

## Cause

`divide` (`view/src/frame.rs`) tells a view server only of the players who are near its tiles now. So `Layer::ends` (`view/src/history/layer.rs`) takes one who has arrived for one who has logged in, whose "line begins where it ends".

## Fix

A server's `Dealer` remembers the last read that each view server has taken. Each part brings both ends of the line of every player who has since come into range of other tiles, or left it.

A new leader has no earlier read, and a frame can be lost. A view server that shares the world then keeps a `Seam`, and counts the shard as missing for any question that a line with an unknown end could concern.

## Other ways

Telling each view server of every player would undo the division. Giving only each player's earlier time would place a teleport, but could not show `before`, or draw a line from beyond the range. Neither was built.

## Elsewhere

Each part has the whole shard's count of players at each time, so `trailing` counts everybody. The same lines mend a limit that the guide had admitted: a radius near the whole range could miss a player who came from beyond it, or went there.
A seam takes the longest line from the time between the reads. A late player who catches up within a failover, at over 200 m/s of real time, could pass unnoticed.

## Tests

The last three of `crates/view/tests/views/history.rs`. The simulator's judge of W3 no longer excuses a line with an end out of range.

## Cost

A server keeps one or two more rounds of reads, and makes a hash table of each shard's players in each round. A part has some tens of bytes more, and about 80 for each crossing, which every view server gets.
With several view servers, a rewind within a failover can get 410. With a range of 20 m, all do, unless they give `partial`.
