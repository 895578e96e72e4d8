# `full-relay-evicts-players`

Mended. On a full relay, a player who had one long frame, or whose relay's network failed for under a second, could lose its place to a newcomer. It was then refused as `Full` until somebody else left.

A tester, a model, found it with real processes, in 7 runs of 7. It was a regression, from the mend of [`full-relay-says-nothing`](full-relay-says-nothing.md).

## How it showed

A relay with `--max-players 20` had 20 players, and 20 more went on trying. After frames of 0.9 s, two or three players got no more states, and as many newcomers played. One cut of 0.9 s threw out up to five. That is against T3, T5 and R3.

## Cause

A full relay forgot every player who had been silent both ways for 500 ms, in case it had moved. The place went to whoever was first sent a State, and a waiting login is quicker than a silent player.

## Fix

A silent player keeps its place, and counts against logins, for the full 10 s. Only when a server sends a State to an address that it has challenged and never answered as a login does the relay forget one player: the one that has been silent longest.

## Elsewhere

A relay's thread that pauses now forgets nobody either.
The relay cannot tell whose old address is whose. If it forgets a player who was only late, that one comes back as a mover, and takes the place that was really left.
A client of one's own that plays elsewhere and sends its Inputs here also passes for a mover. It can take only a place that has been silent for half a second.

## Tests

In `crates/relay/tests/relay/strangers.rs`, `players_who_are_silent_for_a_while_lose_their_places_on_a_full_relay_to_no_login` and `a_player_who_moves_on_a_full_relay_takes_only_the_place_that_has_been_silent_longest` failed before.

## Cost

A full relay has room for a login 10 s after a player has gone, as it had at `9f52cbd2`. Its sweep reads the table twice.
