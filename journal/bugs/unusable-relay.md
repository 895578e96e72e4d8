# One relay's death forced new logins if another was out of reach

Mended.

## How it showed

Two relay machines were listed by IPv4 and IPv6, and the players had only IPv4. When one died, 8 of 12 logged in again, and paused for up to 1.5 s.

## Cause

Three things, each of which hid the next:

1. Probes to unreachable relays left gaps in the packets' numbers. The leader took those for a burst of loss, and its notice, to the dead relay, used the timer that the challenge needed.
2. One challenge went out for each round of Probes, to the first that came. If that relay returned nothing, no other was ever tried.
3. A Probe that another had overtaken was taken for a replay.

## Fix

The notice of a burst has its own timer. Each Probe that comes through another relay is answered, overtaken or not, from a budget of 50 a second that allows a clump of 13.

The first try gave that budget to every Probe, and kept one timer for the rest. `a_stranger_cannot_keep_the_replies_by_outrunning_the_invitations_too` then failed, with 457 passes lost against a limit of 400. So it is only for relayed clients.

## Tests

`when_its_relay_dies_a_player_finds_the_one_that_works_among_any_that_do_not`: 20 cases, with 4 or 8 relays, each within 250 ms. Its first form paused for 1.3 s before the fix, and it paused for 1.43 s with only causes 1 and 2 mended.
