# `full-relay-says-nothing`

Mended. A login through a relay at its `--max-players` got neither a state nor a refusal.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3. The only relay was full, and one more player was still `JOINING` after 15 s, with no reason, against T5. Its server had let it in, and the API called it online.
A player who was already on the full relay changed its port, and then waited 11 s.

## Cause

`ConnectionTable::redeem` passed the whole handshake, and applied the limit only to States. A player's old address kept its place for 10 s.

## Fix

A full relay answers a stranger's Join with a StatelessReject of reason 1, which every client knows, and does not pass it on. Logins that overlap for the last place lose their States, log in again after a second, and are then refused.

A player who has moved takes the place of an address that has been silent both ways for half a second. At first [a login could take it too](full-relay-evicts-players.md).
Room beyond the limit would do the same, but the limit would no longer be one. A player that waits through a failover goes on sending, and keeps its place.

## Elsewhere

A full gateway was as silent, since a browser does not tell a page why a connection failed. `/certificate` now says `full`, a link asks for that after each failure, and the page's loop then answers its own Joins with the same refusal.

## Tests

`a_login_at_a_full_relay_is_refused`, in `testing/end-to-end/server/addresses.rs`, runs a real relay.
In `crates/relay/tests/relay/strangers.rs`, `a_full_relay_refuses_a_strangers_login_and_passes_a_players` and `a_player_who_moves_on_a_full_relay_soon_gets_its_own_place_and_nobody_elses`.
For gateways, `a_page_can_learn_that_either_limit_leaves_no_room_for_it`, and `a login at a full gateway is refused` in `web/tests/links.test.js`.

## Cost

A player who moves on a full relay pauses for up to 0.75 s. A full relay looks at its table four times a second, in place of once.
