# `longer-path-drops-inputs`

Mended. If a player's round trip rose by a second or more, all its inputs were dropped for about 10 s, with a correction at nearly every state.

A tester, a model, found it with real processes, while attacking the fix for [`far-link-drops-inputs`](far-link-drops-inputs.md). It takes a change of path, or a modem's queue that fills and stays full.

## How it showed

Four players' round trips rose for good from 50 ms to 1.2 s, with no loss. For the next 10 s nearly every step was a filler, and each player was corrected about 800 times, against T2.

## Cause

`Pace::steer` (`crates/client/src/pace.rs`) takes all delay beyond the least round trip for a queue, and will not make up for it. The least creeps up by a tenth of the time that passes, so a second took 10 s, even while every input came too late.

## Fix

If every spare over 50 ticks has been above 40, and fillers have taken ticks meanwhile, the client leaps until its spare is 40. It does not while the owner says that it is overloaded.

| Fillers from 3 s after the rise, in the node's test cluster | 860 ms | 920 ms | 1 s | 1.2 s | 1.4 s |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 154 | 269 | 649 | 676 |
| After | 0 | 0 | 0 | 0 | 0 |

The first proposal was to take the present round trip for the least. It was not built: the least also sets how far a client spaces its packets, and one behind a full queue would have gone back from 10 a second to 100.
For the same doubt the leap stops at 40, and not at 15. If the delay is a queue that drains, the client has less to wait out.

## Elsewhere

`Pace::restart` also goes by the least round trip. If that leaves a client too late, the same rule catches it.

## Tests

In the node's `long_links`, `no_input_is_dropped_from_three_seconds_after_a_round_trip_has_risen_for_good` failed before. `a_client_that_has_made_up_for_a_queue_loses_nothing_when_that_drains` guards the fix.

## Cost

The rise itself still costs inputs for a round trip and half a second. A client goes on sending ten packets a second until the least has crept up to half of the new round trip. A prompt reply takes two more comparisons in the client, and none in a server.
