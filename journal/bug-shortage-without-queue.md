# `shortage-without-queue`: servers behind a policer do not slow down, and shards move in vain

Open. It costs service and unconfirmed inputs. No run had a wrong state.

## How it showed

Four real servers had 200 players. For 13 s, nftables let each send 75% of its usual bytes, and dropped the rest at once (`limit rate over`). T6 allows a pause of 2 s, and no dropped input.

| Build | Offered, against the need | Longest pause | Dropped inputs | Moves of shards |
| --- | --- | --- | --- | --- |
| `8740c50` | 2.4 times | 10.4 s | 124,523 | 257 |
| The same, on busier cores | 1.4 times | 3.7 s | 13,682 | 166 |
| With no link taken for cut | 2.5 times | 10.3 s | 121,601 | 222 |
| And with no [copies](bug-light-loss.md#fix) | 1.6 times | 10.1 s | 65,309 | 76 |

Each row is one run. The same limit on one server alone, or on what all receive, paused nobody for 0.1 s. The lab's `throttle-out-75` with `queue_ms = 1` passed too.

## Cause

The [controller](../docs/overload.md#what-a-worker-measures) sees a shortage only as a queue. Without one a worker stays calm, so it repeats what was lost, sends copies, and moves shards, all of which add bytes.
Most moves were of servers that took themselves for cut off, though the others were no better off.

## What a fix needs

A worker must tell loss that grows with what it sends from loss that does not, since the first calls for fewer bytes and the second for more. That was not attempted. Leaving out the copies is not enough, as the last row shows.

## Test

The node's `known_issues::a_shortage_of_network_without_a_queue_moves_no_shard` is expected to fail. With its one shard it shows the moves, but not the long pause.
