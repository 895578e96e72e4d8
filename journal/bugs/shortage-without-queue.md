# `shortage-without-queue`: servers behind a policer do not slow down, and shards move in vain

Partly mended. It cost service and unconfirmed inputs, and still can [with large inputs](#what-is-left), or [behind a limit that drops by chance](#a-limit-that-drops-by-chance). No run had a wrong state.

## How it showed

Four real servers had 200 players. For 13 s, nftables let each send 75% of its usual bytes, and dropped the rest at once (`limit rate over`). T6 allows a pause of 2 s, and no dropped input.

| Build | Offered, against the need | Longest pause | Dropped inputs | Moves of shards |
| --- | --- | --- | --- | --- |
| `8740c50` | 2.4 times | 10.4 s | 124,523 | 257 |
| The same, on busier cores | 1.4 times | 3.7 s | 13,682 | 166 |
| With no link taken for cut | 2.5 times | 10.3 s | 121,601 | 222 |
| And with no [copies](light-loss.md#fix) | 1.6 times | 10.1 s | 65,309 | 76 |

Each row is one run. The same limit on one server alone, or on what all receive, paused nobody for 0.1 s. The lab's `throttle-out-75` with `queue_ms = 1` passed too.

## Cause

The [controller](../../docs/internals/overload.md#what-a-worker-measures) saw a shortage only as a queue. Without one a worker stayed calm, so it repeated what was lost, sent copies, and moved shards, all of which add bytes.
Most moves were of servers that took themselves for cut off, though the others were no better off.

## Fix

A worker must tell loss that grows with what it sends from loss that does not, since the first calls for fewer bytes and the second for more.
The copies themselves are the experiment (`node/src/link/policing.rs`). They have one size and leave in a row. Noise takes the first of a row as often as the last, even in bursts. A policer takes the last, and never the first alone.

- The receiver counts one up for a row that lacks only its last copy, and four down for one that lacks only its first. At 24 the link is *policed*, until the count is back at 0 or the loss has been over for 5 s.
- A policed link gets no copies, but for one datagram in 16, which keeps the count going.
- If a worker has such a link, and over two thirds of its traffic is on links that are policed or lose, it is short of network. Loss then raises its level as a long queue does, it is not calm, it does not step aside, and it may [skip a follower](slowing-down-adds-bytes.md#fix).
- From a count of 8, the link is no witness against either end. Without that, a leader with thin links stepped aside before the proof.
- A worker that has slowed down as far as it can, and still loses a second later, is [ejected](../../docs/internals/overload.md#a-worker-that-fails-alone) if the fleet is calm. Without that, a single server with 15% of its need kept shards that it could not protect, in 9 seeds of 300.

To send more and less in turn, and compare what arrives, was not built. One worker of many moves a server's total too little, and each trial would pause the players of a link that is merely noisy.

The first version counted only links with a proof of their own. But copies stop with the first proofs, so other links never got theirs, the level fell to 0 again and again, and 5 seeds of 400 failed.

The verdict also lapsed when the one link with a proof lost nothing for 5 s, though the others went on losing. Workers were then calm, and balance moved a shard.
So a policed worker now hands a proof, its own or a peer's, to each link that loses, unless rows of copies have overturned it there.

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

Small inputs are not safe either. `cargo xtask promises --schedule policer --seed 14007` limits what each server receives to 75%. On cores that were nearly free, it broke T6 in 3 runs of 5 at `68b98546`, and in 2 of 5 at `f9632a29`.
The longest pauses were 4.5 and 9.5 s. On crowded cores nearly every run of either build failed, with pauses of up to 16 s. That is not traced.

With the game `heavy`, whose inputs take most of the bytes, one of the simulator's first 200 seeds still drops inputs, none pauses for over 2 s, and 4 move a shard.
Before [the log had priority](../decisions/log-priority.md), 7 of 400 dropped inputs, one paused for 2.6 s, and 8 moved a shard. Before the mend for [a limit that drops by chance](#a-limit-that-drops-by-chance), 17 dropped inputs and 4 moved one. Those that were traced have the policer on what servers receive.
Before followers were skipped behind a policer, 16 of 120 dropped inputs. The level falls to 0 whenever the loss stops, and skipped followers come back, so the limit is overrun again and again. Three further changes were built and undone.

| Change | Seeds of 160 that failed |
| --- | --- |
| Skip a follower on a policed link at any level | 15, most for moves of shards |
| The attempt at [`crash-in-a-shortage`](crash-in-a-shortage.md#attempt) | 5 |
| Raise the level for any loss, keep the verdict for 10 s, and give a policed link the least window | 5, two for moves and one for a late recovery |

With [the hush](../decisions/hush.md), one of the first 140 seeds still loses inputs, and two move a shard.

The test that is expected to fail is `no_large_input_is_dropped_behind_a_policer`, in `games/heavy/bin/tests/known_issues.rs`.

The proof needs copies, which only a calm worker sends. A policer that refills by a datagram within a row may look like noise. That was not tried.

## The attack

**Large states.** The check of the promises has states of 1,216 bytes, and most of its clients ignore a request to slow down. Its schedule `policer` allows each of four real servers 75% of its bytes for 20 s.

| Limit | Longest pause |
| --- | --- |
| A policer on what is sent, seed 14100 | 9.9 s. A second run held, with 1.7 s |
| A policer on what is received, seed 14101 | 7.1 s |
| A policer on what is sent, with two workers a server and 600 more clients that do slow down, seed 14102 | 4.6 s |
| A queue of 5 ms on what is received, seed 14101 | 11.8 s, and 9.5 s before the fix |
| The same with 100 ms | 21.0 s, and 17.6 s before the fix |

All but that second run dropped inputs. The project's own client paused too. The policers ran on busy cores, and the queues on idle ones. No state was wrong.
So a queue is no cure there. But the queues also carried etcd's and the store's traffic, which the 75% did not count, so they gave somewhat less than T6 names. The cause behind a queue is not the size of the states, but [clients that repeat all of their inputs](eager-clients.md). The runs behind policers had the same clients, and were not traced.

**A limit that drops by chance,** as random early drop does, passed for noise. Nobody slowed down, and each loss brought more copies. In the node's test cluster, four servers had 75% to 95% of what the leader needs for its peers, for 20 s, with 40 to 250 players.

| Rules, 12 runs each | Offered, against the need | Longest pause of a run |
| --- | --- | --- |
| Those of this fix | 6 to 12 times | 1.9 to 19.5 s |
| Copies only when asked for and within their budget, and every hopeless link cut, as before | 3 to 6 times | 1.4 to 5.9 s |
| Those of this fix, but a hopeless link keeps to the budget | 6 to 9 times | 1.6 to 18.8 s |

So the mends of [`two-lossy-servers`](two-lossy-servers.md) and [`all-links-cut`](all-links-cut.md) made this case worse. They stay, since it broke T6 without them too, and 88% of noise then stopped 250 players for as long as it lasted. The last row was undone.
Play resumed within 0.3 s of the limit's end. It has since been [partly mended](#a-limit-that-drops-by-chance).

**What held,** in the same cluster with 40 and 200 players: a policer on what servers send their peers, and a queue of about 30 ms there. The longest pause was 0.6 s at 75%, and 1.4 s at 50%.
Workers that ran for only a tenth to a quarter of the time, and whose sockets overflowed, paused nobody for over 1.5 s. One that alone overflows may say that it loses packets, as it did before.

## A limit that drops by chance

Its loss begins mildly, and swells as soon as copies answer it. Heavy noise is heavy from the start. The receiver goes by that (`node/src/link/swelling.rs`), and no datagram has changed.

- A link is tested if six large datagrams came while it lost under 40%, and it loses over 82% within 0.8 s of the first loss. It is then taken for policed, so its copies stop, its worker slows down, and it is not taken for cut.
- If the loss has not fallen to 55% after 0.8 s, it was noise. The copies come back at once, and a level that only loss has raised goes back to 0.
- Otherwise the verdict stands for as long as the loss comes and goes. For 30 s after that, any such loss earns another test.
- A policed link that has brought no echo for 75 ms repeats its small datagrams, as a calm worker's does.

In the node's test cluster, four servers had 20 to 250 players, for 20 s. Each row has 48 runs.

| Limit | Pauses over 2 s, before | After | Longest pause, before | After | Offered against the need, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 75% of what is sent | 41 | 3 | 19.2 s | 3.6 s | 12.7 | 2.0 |
| 92% of that | 37 | 1 | 15.9 s | 3.2 s | 12.9 | 0.8 |
| 75% of what is received | 48 | 27 | 18.3 s | 12.6 s | 20.7 | 12.3 |
| 92% of that | 43 | 10 | 16.4 s | 4.0 s | 23.1 | 6.4 |

**Left:** a limit on what the servers of few players receive. At 75%, all 16 runs with 20 or 40 players paused for over 2 s, two of eight with 120, and none of eight with 250.
Probably the copies of other links' heartbeats fill so small a limit, and the test then says noise. No real server has run behind such a limit.

**Cost:** noise of 80% or more sometimes begins mildly by chance, and then goes without copies for 0.8 s. Of 1,008 runs with 70% to 88% on every link, 21 slowed down, and one paused for 2.25 s. Before, none paused for over 1.1 s.

Three other mends were built and undone.

| Change | Result |
| --- | --- |
| Every link that loses over 72% holds back its copies for 0.6 s, at growing intervals | It helped only with many players. Behind 88% of noise, 39 runs of 120 with two players paused for over 2 s, where none had |
| Such a link keeps its copies, and its worker slows down and skips a follower | 36 to 51 runs of 96 still paused for over 2 s, and servers offered 7 to 17 times their need |
| The mend above, however long the loss had been mild | When noise rose from 15% to 88%, 20 runs of 24 paused for over 2 s, where none had |

The tests are in the node's `lossy_links`: `a_limit_that_drops_its_excess_by_chance_pauses_nobody_for_long` and `mild_noise_that_turns_heavy_is_not_taken_for_such_a_limit`.
`nor_does_such_a_limit_on_what_the_servers_of_few_players_receive` is expected to fail.

Someone else read the mend for limits by chance, and found no way to a loss or a wrong answer: it changes how many copies are sent, and keeps a hopeless link from being cut while it is taken for limited. They ran its tests, and no attack of their own.
