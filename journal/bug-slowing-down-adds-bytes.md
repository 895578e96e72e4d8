# Slowing down added more bytes than it saved

Partly mended. Skyreach now keeps T6 with 75% of its inbound bandwidth, but a game with 100 random bytes in each input does not.

## How it showed

With Skyreach at 30 frames a second and 75% of the inbound bandwidth, throughput fell to a sixth, and players paused for 7 to 9 s. The game `heavy` collapsed even at 90%.

## Cause

A slowed client sent each input twice, where on a short link it had sent it once. With few packets to save, or large inputs, that added bytes, and the queue never drained.

## Fix

A slowed client repeats a packet's inputs only if they take 32 bytes or less. With 3,000 players of Skyreach, the same trial then had a worst pause of 155 ms, and dropped nothing.

## Tests

The client's `a_slowed_client_sends_a_large_input_once`. The test in `games/heavy/bin/tests/known_issues.rs` shows what is left, and is expected to break T6.

## Cost

While it is slowed, such a client needs a round trip to make up for a lost packet.

## What is left

These are single runs of `heavy` on three servers, bundled, with the inbound links throttled:

| Share | Players | For | Worst pause | Inputs dropped |
| --- | --- | --- | --- | --- |
| 90% | 300 | 9 s | 0.8 s | 0 |
| 85% | 300 | 9 s | 0.2 s | 0 |
| 75% | 300 | 9 s | 2.4 s | 18,359 |
| 75% | 900 | 15 s | 10.9 s | 617,899, and 26 players were logged out |

The first three ran at once, on shared cores. All four were on time again 3 s after the throttle. Neither run at 75% broke a promise of safety.

Unthrottled, each input brings the servers 478 bytes: 124 from its client, and 354 of replication. Three quarters of that is 358. Three copies of the input and two shares of a logged state are 324 already,
so all headers, masks, tags and acks would have to fit into 34 bytes. Yet the masks of changed bytes take 13 in a client's packet alone. A cure needs new formats for inputs and the log, and has not been tried.
