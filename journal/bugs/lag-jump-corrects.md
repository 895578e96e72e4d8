# `lag-jump-corrects`

Mended. If lag jumped by 400 ms at 50% loss, the player could be corrected by metres.

## How it showed

A tester, a model, found it with the demo's two sliders in Chromium, in 4 tries of 8. The player was corrected by up to 2.3 m, with 35 fillers.

## Cause

The client took the longer round trip for a queue, and spaced its packets by 100 ms. The jump had used 200 ms of the half second that a server waits, so three lost packets in a row brought fillers.
It already kept its full rate on a link that loses bursts, but only during a silence.

## Fix

On such a link, an input's first 600 ms of waiting no longer slow the client, whether or not states come. An owner that is overloaded still does.

## Tests

`a_jump_in_lag_costs_no_input_while_half_of_all_packets_are_lost`, in the node's `long_links`. Before, 62 of its 100 seeds had fillers.

## Cost

If a player's own link both loses bursts and queues, its client slows down only once an input has waited 600 ms.
