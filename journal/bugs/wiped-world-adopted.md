# `wiped-world-adopted`

Mended. A client that slept through a wipe of its world could take over a player who had begun anew on another device, and throw that device out.

It was what [`client-loops-in-new-world`](client-loops-in-new-world.md) had left, by the reading of its fixer, a model. It was shown on real workers and clients in memory, and not with real processes.

## Cause

A player's first login dismissed nobody, since nobody could have logged in before it. So the old client's login passed for a resumed one. If the new player was past the old tick, nothing showed the client that this was another history.

## Fix

Every login that resumes nothing dismisses the earlier ones (crates/node/src/serve/handshake.rs). An old world's stamp may also be later than any of the new one's. Without a new era no login is forgotten, so such a stamp gets the player's last dismissal too.

The old client now ends as `Replaced`, as it would have without the wipe. The client protocol is the same.

## Elsewhere

Once the new world has begun an era, a later stamp may be of a login that was lost, and is let in as before.

## Tests

`a_client_of_a_wiped_world_ends_if_its_player_has_begun_anew_elsewhere`, in `crates/node/tests/behaviour/missed_news.rs`, fails without the fix.
Its first form failed with the fix too. Both of its worlds were the same simulation, so their first logins had the same stamp, to the nanosecond. Its player now comes later in one of them.

`online_players_are_saved_with_their_positions_and_without_their_connections` bounds a row's size, and that bound has risen by the 13 bytes. A connection's key alone has 32.

## Cost

One more change in the log at a player's first login, and 13 more bytes in its row until its second.
