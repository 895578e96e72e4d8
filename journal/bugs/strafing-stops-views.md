# `strafing-stops-views`

Mended. With several view servers, a player who dodged across a border of tiles got views with pauses of up to 2.5 s.

A tester, a model, found it with real processes. It takes plain use, with two view servers.

## How it showed

Players dodge half a metre left and right, twice a second, across a border of tiles. At a round trip of 150 ms they get 2.3 to 2.6 views a second, with pauses of 1.5 to 2.5 s. Once, a player's neighbours vanished. At 100 ms it was 3.4 a second. With one crossing a second it was 6.9, with pauses of up to 0.4 s. The origin, which is the middle of Puck's rink, is the corner of four tiles.

Runs that showed it: 3 of 3, and 0 of 2 a metre from the border (9.7 and 9.9 a second).

## The promise

V4: ten views a second, "without flicker".

## Cause

A border has no slack: `divide` (`crates/view/src/frame.rs`) gives the key only to the present tile's server. `Watchers::advance` sends one `Moved` and forgets the client. The move takes two round trips, since `Watcher` has one cookie for all servers. If the player has crossed back by then, the Referral answers no knock and is ignored.

## Fix

A view server keeps a player's key until the player is a twentieth of the range outside its tiles: 10 m, by default. It is told of everybody within 1.1 ranges of them, so it still knows all whom that player can see. To be moved back, the player must then go twice that way.

## Tests

`a_player_who_dodges_across_a_border_stays_with_its_view_server_and_sees_all_in_range`, in `crates/view/tests/views`.

## Cost

Near a corner, up to four view servers have a player's view key. Just outside a tile, a neighbour may leave the view at 1.05 ranges, not 1.1.
