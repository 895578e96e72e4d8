# `strafing-stops-views`

Open. With several view servers, a player who dodges across a border of tiles gets views with pauses of up to 2.5 s.

A tester, a model, found it with real processes. It takes plain use, with two view servers.

## How it shows

Players dodge half a metre left and right, twice a second, across a border of tiles. At a round trip of 150 ms they get 2.3 to 2.6 views a second, with pauses of 1.5 to 2.5 s. Once, a player's neighbours vanished. At 100 ms it was 3.4 a second. With one crossing a second it was 6.9, with pauses of up to 0.4 s. The origin, which is the middle of Puck's rink, is the corner of four tiles.

Runs that showed it: 3 of 3, and 0 of 2 a metre from the border (9.7 and 9.9 a second).

## The promise

V4: ten views a second, "without flicker".

## Cause

A border has no slack: `divide` (`crates/view/src/frame.rs`) gives the key only to the present tile's server. `Watchers::advance` sends one `Moved` and forgets the client. The move takes two round trips, since `Watcher` has one cookie for all servers. If the player has crossed back by then, the Referral answers no knock and is ignored.

## Proposed cure

Let the old server keep the key and serve while the player is near its tile, until the new one has taken over. Keep a cookie for each server.

## Test

[Its script](../../testing/reproductions/views/strafing-stops-views.py) is expected to fail.
