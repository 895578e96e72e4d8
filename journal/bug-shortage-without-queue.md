# `shortage-without-queue`: servers behind a policer do not slow down, and shards move in vain

Partly mended. It cost service and unconfirmed inputs, and [with large inputs](#what-is-left) it still can. No run had a wrong state.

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

The [controller](../docs/overload.md#what-a-worker-measures) saw a shortage only as a queue. Without one a worker stayed calm, so it repeated what was lost, sent copies, and moved shards, all of which add bytes.
Most moves were of servers that took themselves for cut off, though the others were no better off.

## Fix

A worker must tell loss that grows with what it sends from loss that does not, since the first calls for fewer bytes and the second for more.
The copies themselves are the experiment (`node/src/link/policing.rs`). They have one size and leave in a row. Noise takes the first of a row as often as the last, even in bursts. A policer takes the last, and never the first alone.

- The receiver counts one up for a row that lacks only its last copy, and four down for one that lacks only its first. At 24 the link is *policed*, until the count is back at 0 or the loss has been over for 5 s.
- A policed link gets no copies, but for one datagram in 16, which keeps the count going.
- If a worker has such a link, and over two thirds of its traffic is on links that are policed or lose, it is short of network. Loss then raises its level as a long queue does, it is not calm, it does not step aside, and it may [skip a follower](bug-slowing-down-adds-bytes.md#fix).
- From a count of 8, the link is no witness against either end. Without that, a leader with thin links stepped aside before the proof.
- A worker that has slowed down as far as it can, and still loses a second later, is [ejected](../docs/overload.md#a-worker-that-fails-alone) if the fleet is calm. Without that, a single server with 15% of its need kept shards that it could not protect, in 9 seeds of 300.

To send more and less in turn, and compare what arrives, was not built. One worker of many moves a server's total too little, and each trial would pause the players of a link that is merely noisy.

The first version counted only links with a proof of their own. But copies stop with the first proofs, so other links never got theirs, the level fell to 0 again and again, and 5 seeds of 400 failed.

## Tests

The simulator's `a_cluster_behind_policers_slows_down_and_moves_no_shard`, with the new option `--policed`. Of its first 100 seeds 67 failed before, and none does now.
The node's `lossy_links::a_shortage_of_network_without_a_queue_moves_no_shard` and `loss_by_chance_slows_nobody_down`, its `overload::behind_a_policer_a_follower_is_skipped`, and the tests in `repetition.rs`.

The lab's `throttle-out-75` was run once with each build, with that nftables rule in place of its queue.

| Build | Longest pause | Dropped inputs | Moves of shards while all were short |
| --- | --- | --- | --- |
| Before | 7.7 s | 51,209 | 87 |
| After | 0.34 s | 0 | 0 |

## Cost

Three more flags in each datagram between servers, which often take one more byte: peer protocol 15. A single server behind a policer now slows its players down before it steps aside, as it does behind a queue.

## What is left

With the game `heavy`, whose inputs take most of the bytes, 7 of the simulator's first 160 seeds still drop inputs, and one pauses for 3.7 s. Those that were traced have the policer on what servers receive.
Before followers were skipped behind a policer, 16 of 120 did. The level falls to 0 whenever the loss stops, and skipped followers come back, so the limit is overrun again and again. Three further changes were built and undone.

| Change | Seeds of 160 that failed |
| --- | --- |
| Skip a follower on a policed link at any level | 15, most for moves of shards |
| The attempt at [`crash-in-a-shortage`](bug-crash-in-a-shortage.md#attempt) | 5 |
| Raise the level for any loss, keep the verdict for 10 s, and give a policed link the least window | 5, two for moves and one for a late recovery |

The test that is expected to fail is `no_large_input_is_dropped_behind_a_policer`, in `games/heavy/bin/tests/known_issues.rs`.

The proof needs copies, which only a calm worker sends. A policer that drops by chance, or refills by a datagram within a row, may look like noise. Neither was tried.
