# `slow-lossy-leader-stays`

Open. A server whose messages to the others take 550 ms, and of which a fifth is lost, is `ejected` but keeps its shards. Its players pause for 1 to 2.2 s, and for up to 4 s on cores that are shared.

A tester, a model, found it with real processes. It takes one queue that fills and then drops. It is what the mend of `slow-leader-keeps-shards` left, and the build before it shows it too.

## How it showed

Four servers had 24 shards and 60 players. What one sent to its peers was delayed ever longer, up to 550 ms, and 20% was dropped. It was `ejected` within about 3 s, and gave up its last shard after 5 to over 19 s.

| On three cores | Runs with a pause of over 2 s | The worst pause of each run, s |
| --- | --- | --- |
| One cluster, `821e7228` | 1 of 6 | 1.07 to 2.22 |
| Three clusters at once, `821e7228` | 4 of 4 | 2.75 to 4.02 |
| Three at once, the build before the mend | 1 of 1 | 3.2 |
| Three at once, the loss alone (`--control`) | 0 of 1 | 0.17 |
| Three at once, the delay alone | 0 of 1 | 0.21 |

So the longer pauses also take competition for the cores.

## The promise

T3: "Across any single fault, the worst session pauses for 2 s at most" (docs/concepts/promises.md).

## Cause

By reading, and not traced. The round trip is under `LAGGING_ROUND_TRIP` and nothing is overtaken, so `PeerLink::lags` is false, and `Follower::leader_is_lost` (crates/node/src/replica/follower.rs) leaves the shard where it is.
The offer must then cross the same link, and waits for a successor to catch up, while each lost datagram costs a round trip. With the delay, the server was mostly `ejected` and not `losing_packets`.

## Elsewhere

A zone of two servers behind 550 ms and 15% of loss stayed `fit` with all its shards, and its players paused for 1.66 s, in one run.

On a simulated clock it also shows with a shorter delay and heavier loss. A queue of 30 to 100 ms makes the worker short of network, which excuses its loss, and is too short to eject it. That server stays `fit` for good.

## Tried

Three rules were built. They are in the history as "Relieve a leader whose link to the others is both slow and lossy", with their tests.

1. A link that loses datagrams lags from a round trip of 300 ms.
2. Calm followers take over from a leader that says `losing_packets`, if its round trip is over 100 ms.
3. A shortage no longer excuses loss at the top level, while the others are calm.

Each figure is the worst pause in 24 seeds, in seconds, with a first draft of each rule and without the log's priority.

| Delay, ms | Loss, % | None | 1 | 1 and 3 | All |
| --- | --- | --- | --- | --- | --- |
| 550 | 20 | 2.7 | 0.6 | | |
| 550 | 45 | 8.3 | 0.7 | | |
| 280 | 60 | 4.7 | 4.7 | 4.4 | 1.2 |
| 150 | 60 | 3.6 | 3.6 | 2.9 | 1.0 |
| 80 | 60 | | 5.5 | 2.2 | 2.1 |
| 80 | 70 | | 6.6 | 2.6 | 2.9 |

To take over from a leader that says `ejected`, in place of the first rule, left pauses of 2.0 s at 45%. The first rule has a cost: 400 ms and 10% between two zones moved shards 24 times, where none had moved.

With all three, the node's behaviour tests pass, and 356 seeds of the simulator's shortages had no new failure. They were taken back only because the simulator's other tests and the real faults have not been run with them.

## Test

`a_server_whose_link_is_just_too_quick_to_lag_and_is_lossy_pauses_nobody_for_long` is expected to fail. On its simulated clock, a loss of 20% paused players for up to 1.9 s in four seeds, and 25% for over 2 s in five seeds of twelve. That was with [the log's priority](../decisions/log-priority.md). Without it no seed of 24 fails at 25%, so the test also tries 35 and 45%.
