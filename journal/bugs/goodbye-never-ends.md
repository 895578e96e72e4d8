# `goodbye-never-ends`

Mended. If a player quits while its network or the cluster is away, a game with large inputs can hang for good. It spins a core, and sends one packet's inputs again and again at full speed.

A tester, a model, found it with real processes. It takes one long frame and then an outage. The fix of [`goodbye-drops-inputs`](goodbye-drops-inputs.md) brought it in.

## How it showed

A game has inputs of 100 bytes, most of which change in each tick, and a round trip of 50 ms. One frame takes 0.55 to 0.75 s, and the network then goes, as when a phone is woken. After 3 s the player quits.
`surefoot_client_send` had not returned when the script ended it 3 s later, and `surefoot_client_poll_transmit` still had packets after 200,000.

Runs that showed it: 2 of 2, and 1 of 1 each with inputs of 32 bytes, and of 24 bytes at 200 ms. 0 of 1 with `--control`, which has no long frame, and 0 of 1 with `9f52cbd2`.

## The promise

"No other call blocks", and to leave takes "`surefoot_client_leave`, one more send, then `surefoot_client_free`" (docs/build/engines.md).

## Cause, as the code was

`Connection::goodbye` (crates/client/src/connection.rs) sends packets until one has all of the remaining inputs. It moves on by `omitted`, a `u8`, which `Repeats::omitted_at_the_end` caps at 255.
But a client may hold `MAX_UNCONFIRMED` (235) inputs beyond its unplayed ticks (`Prediction::is_full`), here up to 297 in all. If those beyond the 255th do not fit into one packet, `has_all` is never true.

## Fix

A packet is the goodbye once no later one could name more inputs. Those beyond it are dropped: they were made over 2.5 s after the last state.

## Elsewhere

Every binding drains `poll_transmit` in a loop, and all share this code. Its other sources of packets each move a timer on.

## Test

`a_goodbye_ends_although_more_inputs_wait_than_its_packets_can_name`, in `crates/client/tests/playing.rs`. No ordinary input reaches the change.
