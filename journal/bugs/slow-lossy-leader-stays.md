# `slow-lossy-leader-stays`

Mended. A server whose messages to the others took 550 ms, and of which a fifth was lost, was `ejected` but kept its shards. Its players paused for up to 2.2 s, and for 4 s on cores that were shared.

A tester, a model, found it with real processes. It takes one queue that fills and then drops.

## Cause

There were three, and each shows at other delays.

- The round trip was under 600 ms, so the link did not lag, though each lost datagram cost a second one.
- With a shorter round trip and heavier loss, the handover itself took seconds.
- A queue of 30 to 100 ms made the worker short of network, which excused its loss, and was too short to eject it. Such a server stayed `fit` for good.

## Fix

- A link that loses datagrams [lags](../decisions/lagging-links.md) from half the round trip.
- Calm followers take over from a leader that says `losing_packets`, if its round trip is over 100 ms.
- A shortage no longer excuses loss once every session is slowed down as far as it can be, while the others are calm.

Four servers had 24 shards and 60 players, on a simulated clock. Each figure is the worst pause in 24 seeds, in seconds, at `f9632a29` with a first draft of each rule.

| Delay, ms | Loss, % | Before | The first rule | The first and the third | All three |
| --- | --- | --- | --- | --- | --- |
| 550 | 20 | 2.7 | 0.6 | | |
| 550 | 45 | 8.3 | 0.7 | | |
| 280 | 60 | 4.7 | 4.7 | 4.4 | 1.2 |
| 150 | 60 | 3.6 | 3.6 | 2.9 | 1.0 |
| 80 | 60 | | 5.5 | 2.2 | 2.1 |
| 80 | 70 | | 6.6 | 2.6 | 2.9 |

To take over only from a leader that says `ejected` was tried in place of the first rule. It left pauses of 2.0 s at 45%, since the ejection takes two seconds.
The last two rows are [`queued-loss-pauses`](queued-loss-pauses.md). The fix has not been run with real processes behind such a link.

## Tests

In `crates/node/tests/behaviour/slow_links.rs`. The first was expected to fail, and each of the others fails without its rule.

- `a_server_whose_link_is_just_too_quick_to_lag_and_is_lossy_pauses_nobody_for_long`
- `a_slow_server_that_loses_most_packets_need_not_hand_its_shards_over_itself`
- `a_server_that_loses_packets_behind_a_short_queue_gives_up_its_shards`

## Cost

If a line between two halves of a cluster lags, each side finds the other at fault, and shards move about once each. With loss, that now begins at a round trip of 300 ms, and not 600. In two zones, 400 ms and 10% moved shards 24 times where none had moved, with no longer pause.
