# The million, with servers to spare

## The questions

Since [the last fleet](fleet-with-spares.md), generators are cheaper and no longer collapse, admission and placement have new rules, and [less grows with the fleet](dear-datagrams.md#what-grows-with-the-fleet). Each was shown on one machine, which has no bad hosts.

1. With 26 servers, how far are 200,000 players from the floor now? Does moving players gain anything? That takes 64 machines.
2. Do 100 servers, etcd and PostgreSQL admit a million and keep them on time through a machine's loss? Has the floor the period of 2 s too? That takes 228.
3. Do 200,000 stay on time through real relays? Does a million on twenty servers degrade without collapse? Each takes 140 of the same machines.

All are in `plans/million.toml`.

Before the large fleet, 25 machines try a fifth of each of the last two, to size the generators and to find what breaks: five servers with 38,500 relayed players, and four with 200,000.

**The mission is not met, but it is nearer.** 200,000 players were 98.1 and 98.2% on time, where the last fleets had 74 and 80%. A million all got in, and were 90.7% on time. We are late 2.8 to 16 times as often as the floor, and the aim is twice.
The hosts were better too: their floors had 99.0 to 99.8%, against 96.7 and 98.6%. And 200,000 had 26 generators' machines, not 20.

All machines were shared VMs of 6 cores, of which 4 were online and polled. Their network is a tunnel on their own cores, with an MTU of 60,000, and their speeds differ by up to a factor of 2. The four fleets took 576 core-hours.
[The reports](../../reports/million-with-spares) are whole. No state was wrong in any run. Every session was read back, except on twenty servers.

## Where the time goes

Each column is one run. Runs 1 and 2 shared a fleet, as did 3 and 4, and the last two. Run 2 had a server killed, and the others a machine destroyed.

| | 1: 200,000 | 2: no moves | 3: 200,000 | 4: three followers | Through relays | A million |
| --- | --- | --- | --- | --- | --- | --- |
| Commit; AMD family | `3fb0a07c`; 26 | the same | `0d7a0832`; 25 | the same | `5fb487c7`; 25 | the same |
| On time | **98.14%** | 96.32% | **98.18%** | 98.86% | **93.86%** | **90.72%** |
| The floor; times as often late | 99.33%; 2.8 | | 99.78%; 8.3 | | 99.62%; 16 | 98.96%; 8.9 |
| Of punctual inputs; how many those were | 98.85%; 90% | 97.38%; 94% | 98.88%; 95% | 98.95%; 98% | 96.43%; 92% | 92.26%; 92% |
| Servers with players that had 99% of those | 16 of 24 | 8 of 25 | 19 of 24 | 17 of 25 | 3 of 25 | 1 of 99 |
| The best of them; half; 90%; the last | 99.9; 98.9; 97; 91% | 99.7; 98.3; 94; 81% | 100; 99.4; 96; 92% | 99.9; 99.2; 97; 95% | 98.8; 94; 90; 69% | 98.5; 91; 81; 65% |
| The typical input; the slowest 1%, ms | 7.6; 25 | 6.6; 78 | 8.4; 25 | 9.2; 21 | 10.1; 39 | 10.8; 72 |
| The limit: the floor's | 4.4; 16 | | 4.4; 11 | | 4.6; 14 | 5.0; 21 |
| Logins: half; 90%; the last, s | 10; 18; 20 | 10; 18; 20 | 10; 18; 21 | 10; 29; **1,697 never** | 10; 18; 21 | 51; 91; 106 |
| Refusals | 0 | 0 | 0 | 41,656 | 0 | 1,043 |
| The fault's pause; the longest other, ms | 392; 228 | 337; **12,255** | 389; 236 | 387; 148 | 448; 238 | 494; **5,840** |
| Inputs dropped | 0 | **5.3 million** | 0 | 0 | 0 | **2.1 million** |
| Moves, for each shard | 1.8 | 0 | 1.0 | 1.3 | 0.9 | 0.8 |
| The median worker: computing; kernel; waiting for a core; asleep | 23; 9; 15; 53% | 22; 8; 11; 58% | 30; 10; 18; 42% | 29; 9; 19; 42% | 29; 9; 19; 42% | 36; 9; 21; 34% |
| Late by: network; follower; generator; behind; stalled | 61; 17; 4; 3; 3% | 67; 13; 9; 3; 2% | 48; 13; 17; 10; 9% | 31; 20; 11; 11; 23% | 75; 5; 3; 5; 7% | 42; 17; 13; 14; 11% |

| The median of each stage, ms | 1 | 2 | 3 | 4 | Relays | A million |
| --- | --- | --- | --- | --- | --- | --- |
| The generator's wait, sending and reading | 1.06 | 1.08 | 1.21 | 1.19 | 0.16 | 1.41 |
| The owner's socket, pass, ack and release | 1.29 | 1.13 | 1.63 | 1.72 | 1.79 | 2.21 |
| The follower | 2.55 | 2.12 | 2.63 | 3.29 | 3.02 | 3.10 |
| The network, and any relay | 2.17 | 1.88 | 2.22 | 2.30 | 4.33 | 2.76 |

No worker waited for a disk. The logins' ramps were 20 and 100 s long. After run 2, the probe with the same bytes and 1 µs of work had a median of 3.6 ms and 98.8% on time. So our median is 2.1 times its own, and the aim is 1.3.

1. **Moving players probably gains in the tail, and costs 1 ms at the median.** That is one pair of runs, and run 2 also had a bad generator. Its punctual inputs were late 2.3 times as often as run 1's.
2. **The last servers are last because of their hosts.** In run 1, the two worst had 6 to 8% of their replies wait over 10 ms for a follower, where most had under 1%. Placement emptied one of them, too slowly for the run's share.
3. **The long pauses were one generator's each,** as far as the sample shows. In run 2 its host took half a core for 35 s. In the million, the sampled inputs that waited over 0.7 s came from two machines, of which one had lost 0.95 cores. The other had not, and its players' server was among the worst, so that one may be ours.
4. **A million on 100 of these servers is too many.** Even the best server missed 99%, with workers awake for two thirds of their time. So we did not search for fewer servers.
5. **What stands in the way of the median** is 2.3 to 3.6 ms of our own stages, beside two round trips of 2 ms. [Other periods, and passes for peers alone,](dear-datagrams.md#the-settings) took at most 0.6 ms off.

A small trial through relays, with five servers and 15 timed seconds, had 92.2% on time. Admission refused 4,991 logins at first, in its ramp of 10 s.

## A million on twenty

One run of `5fb487c7`, without admission. **It no longer collapses, but 406 sessions were left unread.**

| | This run | The last, of `8de1ad52` |
| --- | --- | --- |
| Inputs applied | 42 to 50 million a second, where the most before time slowed was 53. After the loss, 34 and then 40 to 42 | a quarter of all |
| Shards unserved, when the lab looked each 10 s | at most 1 | up to 1,018 of 1,440 |
| The longest pause | 2.7 s | 102 s |
| Protected again after | 30 s | |
| Unanswered when read back | **406** | 731 |
| The median worker: computing; kernel; waiting for a core; asleep | 48; 10; 31; 10% | |

Time was stopped for 48% of play. Nobody was refused, and players had 5,770 corrections in all. For 5 s after the loss, the fleet applied 76 to 80% of what it had before.
The read-back is a million logouts within a second, and then their logins, 32,768 at a time. The store fell behind, links lagged, and shards moved about a thousand times. 406 logins had no answer within their 15 s. We did not record whose they were. [`ten-logins-a-second`](../bugs/ten-logins-a-second.md) is a possible cause.
A fifth of this run, on four servers, had applied 7 to 8.7 million a second and read everybody back.

## A pulse of our own

In the million, every server was slow at once for 100 ms of each 500. The follower's stage rose from 3.2 to 5.4 ms, and twice as many inputs were late. We first blamed the lease's rounds, and then the tunnel.
But the period was 350 ms through relays and 150 ms in the other runs, and it began with play. That is the pace at which each generator thread reads a player through the API, and all threads did so at the same moment.
A read waits for a fresh lease, so its owner asks half of the servers. 300 reads made some 30,000 datagrams.

The threads now take turns, at the same pace. **No fleet has run that.** By the phases between pulses, the million would be about 94% on time without them and without the hosts' period below. A read still costs a datagram to half of the servers.

## The period of 2 s is not ours

In both runs of 200,000, inputs took 0.3 to 0.6 ms longer for a fifth of every other second, at every server at once. Only the stages that cross the network grew.
The two runs began at different phases, yet the bump came 1.3 and 1.4 s into an even second of the wall clock. Then all our programs were stopped, and pairs of machines pinged each other. Their round trips had a bump at 1.4 to 1.6 s too, of 0.15 to 0.2 ms, both idle and beside the probe's traffic.
So something in the hosts or their tunnels runs by the wall clock. We had suspected the store's check and etcd's discovery, which count from a server's start.

Then a last question: do placement's final rules keep their gain for 200,000 on another fleet, and what do three followers cost there? That takes 65 machines.
The million's floor has that period too, at an eighth of the size: we have less time to spare.

# The last fleets

## The questions

1. Generators' machines made most of the lateness among eight servers. With 10,000 players on each server, which share of generators shows the servers best: one machine for each, one and a half, or two? Do two workers beat three, since they send fewer datagrams? Six servers, in turns, take 20 machines.
2. Whose read-backs fail with a million on twenty servers, and why? A fifth of that run read everybody back, so it takes the 140 machines.
3. What do the final code's 200,000, its relays and its million give, now that reads take turns? That takes the whole fleet.

## How many generators

Each cell is one run of 15 timed seconds, with 60,000 players on six servers: the share on time, and the median in ms. The four took turns, on `4770cb15`, for 30 core-hours.

| Generators' machines; their threads; workers | Turn 1 | Turn 2 | Turn 3 |
| --- | --- | --- | --- |
| 6; 3; 3, as before | 85.8; 11.2 | 95.0; 9.3 | 80.0; 13.2 |
| 9; 2; 3 | 92.7; 10.9 | 97.0; 9.2 | 94.8; 10.8 |
| 12; 3; 3 | 94.7; 9.5 | 95.6; 8.5 | 95.8; 8.8 |
| 12; 2; 2 | 92.6; 10.8 | 98.3; 8.9 | 79.6; 12.9 |

The plans now use the second row, which has most of the third's gain on a fifth fewer machines. Two workers gain nothing.
The best six machines become the servers, so a larger fleet also had better servers, and that is part of each gain. **So the runs below do not compare with those above as code alone.**

We looked at halving the lease's questions too. The vote on the date needs an answer from every server as often, and shares those datagrams, so nothing would be saved.
A worker now ranks its copyset before the whole fleet when it looks for a better follower. That search was most of a control pass of 1.5 ms among 240 workers. The gain was not timed by itself.

## A million on twenty, again

One run, with the mend of [`ten-logins-a-second`](../bugs/ten-logins-a-second.md), on `a120a672` and the first form of this page's other changes. It took 115 core-hours. **Every session was read back,** and none of 3.0 billion states was wrong.

| | This run | The last |
| --- | --- | --- |
| Inputs applied, in millions a second | 48 to 54, where the best second had 61. After the loss, 42 to 50 | 42 to 50; 53; 34 to 42 |
| Time stopped | 43% | 48% |
| The longest pause; at the loss | 2.8; 2.2 s | 2.7 s |
| Protected again after | 25 s | 30 s |
| Unanswered when read back | **0** | 406 |
| The median worker: computing; kernel; waiting for a core; asleep | 45; 11; 34; 10% | 48; 10; 31; 10% |

The worst second had 78% of that best before the loss, and 73% of nineteen twentieths of it after, where T8 asks for 80%. Players had 4,088 corrections, so some got fillers, which T8 forbids. One run does not prove that the mend was the cure.

That run had the mend's first rule, which then broke T8 in the simulator and was replaced.

## The final code

The first two runs of 200,000 on the final code shared a fleet with other runs, and were far worse than the last fleets'. Is that the hosts, or the code? One more run, alone on a new fleet, takes 78 machines.

**Every share on time is worse than on the fleets above, and so is every floor.** We are late 2.7 to 12 times as often as the floor, where it was 2.8 to 16. That points to the hosts. But no earlier build ran on these fleets, so **a fault of the newer code or of the new share of generators is not ruled out.**
All ran `b462ba7b` on AMD family 25, for 630 core-hours. Run 1 played beside a million on twenty, and run 2 beside the relays, on other machines of the million's fleet. Run 3 had its own. No state was wrong in any. [The reports](../../reports/million-with-spares) begin with `last-`.

| | 1: 200,000 | 2 | 3 | Through relays | A million |
| --- | --- | --- | --- | --- | --- |
| On time | **91.63%** | **93.43%** | **93.09%** | **86.15%** | **84.94%** |
| The floor; times as often late | 96.86%; 2.7 | 98.58%; 4.6 | 98.91%; 6.3 | 98.85%; 12 | 98.34%; 9.1 |
| Of punctual inputs; how many those were | 94.7%; 79% | 95.3%; 80% | 94.9%; 83% | 90.5%; 82% | 86.6%; 89% |
| Servers with players that had 99% of those | 0 of 24 | 2 of 25 | 4 of 25 | 0 of 25 | 0 of 99 |
| The best of them; half; 90%; the last | 98; 91; 83; 77% | 98; 94; 89; 67% | 98; 94; 85; 67% | 94; 85; 79; 71% | 98; 86; 71; 60% |
| The typical input; the slowest 1%, ms | 9.9; 63 | 10.0; 39 | 10.8; 37 | 12.2; 57 | 12.4; 58 |
| The limit: the floor's | 5.7; 50 | 5.4; 24 | 6.0; 21 | 5.6; 21 | 5.6; 27 |
| Logins: half; 90%; the last, s | 10; 18; 20 | 10; 18; 21 | 10; 18; 21 | 10; 18; 21 | 51; 91; 104 |
| Refusals | 0 | 0 | 0 | 0 | 5,612, and all got in |
| The fault's pause; the longest other, ms | **4,438; 6,299** | 435; 381 | 477; 221 | **1,910; 1,910** | 698; 420 |
| Inputs never applied | **3.3 million** | 0 | 0 | **344,000** | 0 |
| Moves, for each shard | 0.9 | 1.2 | 1.0 | 1.3 | 1.7 |
| The median worker: computing; kernel; waiting for a core; asleep | 30; 9; 19; 42% | 29; 9; 18; 45% | 31; 9; 17; 43% | 30; 9; 23; 37% | 36; 9; 22; 33% |
| Late by: network; follower; generator; behind; stalled | 53; 23; 9; 6; 6% | 54; 26; 7; 6; 5% | 52; 24; 10; 6; 5% | 71; 11; 1; 5; 8% | 34; 30; 6; 16; 11% |
| Medians, ms: the generator; the owner; the follower; the network | 1.2; 1.8; 3.1; 2.7 | 1.2; 1.8; 3.2; 2.8 | 1.3; 1.9; 3.3; 3.2 | 0.2; 2.1; 3.6; 5.0 | 1.4; 2.5; 3.8; 3.1 |

1. **The million dropped nothing, and nobody paused for over 0.7 s.** The last one dropped 2.1 million inputs and paused players for 5.8 s. Lighter generators are the likely reason.
2. **Our guess of 94% without the reads' pulse was wrong,** or the hosts hid it. The million moved shards twice as often as the last. We do not know whether worse hosts or [the new blame](bad-machines.md#a-slow-server-that-blamed-others) did that, nor what the moves cost.
3. **The two stages that cross the tunnel grew most:** from 4.9 ms together to 5.8 to 6.5 with 200,000. The owner's grew by 0.2 ms. Three quarters of the late inputs were late in those two.
4. **Run 1's long pauses fall in the seconds in which one generator's host took 0.9 of its cores.** We did not check that its players were the ones who paused. The relays' pause is not traced.
5. **What stands in the way** is still the sum of four flights through tunnels that share the workers' cores. The floor itself missed 99% in every run, so by the lab's rule none of them can show T1. Fewer servers, three followers and the probe were not run again.

### Twenty servers

**78 sessions were left unread.** The fleet applied 33 to 43 million inputs a second, and 29 to 39 after the loss. Time was stopped for 58% of play, the longest pause was 1.7 s, and shards were protected again after 20 s.
All 78 were at one server, in shards that it served throughout. Most of those that we read heard only challenges and deferrals for their 15 s, and 6,653 other logins took over 5 s.
That server had applied about two thirds as many inputs as the mean one, with no stolen time. During the read-back it logged that its followers took nothing in, and that the store confirmed no write, and its shards were failing over at the end.
So its link was probably the trouble, as in [`ten-logins-a-second`](../bugs/ten-logins-a-second.md). Nothing shows a loss, and nothing shows that those 78 kept their moves.
