# Around an input

**The problem.** At `f130a716` a reply took about three passes, each pass had a cost for every shard and peer, and T4 failed at a kill before anything else did.
This entry is about those. [The input's own path](input-cost.md) is another matter.

## Each idea by itself

One build had a switch for each idea (the commit "Try ways to order a pass"). An idle 32-core EPYC VM ran two trials at a time, in shuffled order, three times each:
`trial testing/lab/src/capacity.toml --servers 6 --generators 9 --admit everyone --replay predicted`. CPU is all of the servers', in µs an input, logins and the read-back included.

**Sockets, 5,100 sessions.** Every run passed.

| | CPU | Median, ms | p99, ms | Bystanders on time, % | Pause, ms |
| --- | --- | --- | --- | --- | --- |
| As before | 9.00, 9.09, 8.68 | 4.4, 4.4, 4.1 | 15, 8, 8 | 99.7, 99.9, 99.9 | 288, 288, 283 |
| A: the peers get a pass of their own | 9.05, 9.06, 9.06 | 4.0, 4.0, 4.0 | 14, 14, 10 | 99.7, 99.9, 100 | 293, 277, 280 |
| **B: the peers are read again before a pass ends** | 9.27, 8.80, 8.37 | **3.7, 3.5, 3.4** | 14, 9, 6 | 99.8, 99.8, 99.9 | 283, 283, 286 |
| S: catching up in spare time, first version | 9.39, 8.88, 8.69 | 4.7, 4.2, 4.0 | 16, 8, 7 | 99.9, 100, 100 | 550, 531, 333 |
| B and S | 9.19, 9.02, 8.82 | 3.7, 3.7, 3.6 | 8, 10, 6 | 100, 100, 100 | 423, 662, 427 |
| Those, and A | 9.21, 9.03, 8.90 | 3.6, 3.4, 3.4 | 15, 14, 13 | 100, 99.9, 100 | 576, 643, 541 |
| B, S, and the successor gets the log only once a tick | 9.08, 8.55, 8.77 | 3.9, 3.6, 3.7 | 15, 6, 7 | 99.9, 100, 100 | 636, 351, 418 |
| B, S, and 4 shards a worker, not 32 | 8.56, 8.35, 8.22 | 3.5, 3.4, 3.4 | 7, 6, 6 | 100, 100, 100 | 468, 518, 311 |
| B, S, and five heirs, not four | 9.36, 8.95, 8.61 | 3.7, 3.6, 3.5 | 11, 9, 6 | 100, 100, 100 | 345, 431, 349 |
| B, S, and twice the packets in a pass | 9.25, 8.75, 8.78 | 3.8, 3.5, 3.5 | 9, 7, 6 | 100, 100, 100 | 352, 319, 295 |

**Bundled, 21,000 sessions.** We had guessed that this was just over the limit. It is beyond what the heirs can carry at all, and every run failed. So only the CPU and the median say much.

| | CPU | Median, ms | Bystanders on time, % | Pause, ms |
| --- | --- | --- | --- | --- |
| As before | 2.42, 2.43, 2.35 | 6.2, 6.3, 6.0 | 91.7, 81.4, 90.8 | 356, 364, 309 |
| A | 2.40, 2.49, 2.43 | 5.0, 5.2, 4.8 | 83.9, 77.6, 90.8 | 441, 456, 397 |
| **B** | 2.37, 2.52, 2.22 | 4.5, 5.6, 4.2 | 82.9, 73.1, 93.8 | 375, 435, 323 |
| S | 2.36, 2.26, 2.35 | 6.0, 5.5, 6.1 | 95.0, 91.8, 83.1 | 895, 664, 961 |
| A and S | 2.47, 2.49, 2.52 | 5.2, 5.5, 5.4 | 83.0, 83.1, 76.7 | 727, 886, 787 |
| B and S | 2.32, 2.32, 2.22 | 4.7, 4.5, 4.3 | 84.4, 89.3, 94.5 | 562, 1,015, 945 |
| Those, and A | 2.44, 2.49, 2.42 | 4.7, 4.5, 4.2 | 86.8, 81.3, 90.5 | 833, 885, 662 |
| B, S, and a lazy successor | 2.44, 2.43, 2.36 | 5.1, 5.2, 5.0 | 95.1, 91.3, 98.0 | 789, 751, 650 |
| B, S, and 4 shards a worker | 2.32, 2.29, 2.11 | 4.7, 4.7, 4.0 | 91.6, 91.3, 98.1 | 701, 754, 710 |
| B, S, and five heirs | 2.39, 2.36, 2.36 | 4.7, 4.5, 4.8 | 90.2, 90.0, 88.3 | 574, 788, 884 |
| B, S, and three times the packets in a pass | 2.55, 2.55, 2.38 | 5.5, 5.9, 4.7 | 82.2, 85.9, 92.0 | 717, 474, 796 |
| B, S, and datagrams of 16,000 bytes | 2.21, 2.20, 2.26 | 4.8, 4.6, 4.9 | 89.8, 98.6, 86.4 | 663, 685, 681 |

## Replies that wait for less

**B is kept.** It takes a fifth off the median for one more system call, and no datagram. A sends up to twice as many datagrams to peers and visits every shard twice. It gained less, and nothing on top of B.

## An heir's spare time

This rule has since been [replaced](heirs.md).

An heir has two debts: the steps in the dead leader's log, and the quarter of a second of inputs that each player then brings. The first was paid at a rate that grew with the length of a pass, and the second all at once.

| Option for the second | |
| --- | --- |
| A queue of the inherited players' packets, unopened, in which a longer one replaces the one that it repeats | A draft. It needs 140 lines, and a forged packet can displace a real one |
| Step a few of each packet's inputs | Every packet then costs a reply, and the client stops repeating the rest. Not built |
| **Open the packet, and drop it if the pass has no steps to spare** | Chosen. A client that hears nothing puts every input in every packet, so it is the queue. Only authentic steps count against the budget |

Both debts now draw on one budget, of 1,500 steps for each pass, which are made in place of the sleep. An overloaded worker has no spare time, and goes on as before.

**The first version was too mean.** It granted nothing after a pass that left any packet in the queue, and the pause grew from 285 ms to 330 to 660. Our guess is that the tenth of the crowd that sends in one instant
always arrives in such a pass. It now stops only when the queue has not been empty for a whole tick.

## We misread that table

By its CPU column, larger datagrams saved 3% and longer passes nothing, and we nearly dropped both. But a core that is full uses all of its time whatever it gets done. What differed was the share of
inputs that got a reply of their own: 83, 88 and 90% with B and S; 89, 89 and 94% with longer passes; 94, 97 and 93% with large datagrams. A profile of full heirs, at 24,000 sessions from 20 generators, then had 22% of
a worker's time in the kernel. Since then we compare at one load near the limit, by that share and by lateness, and use CPU only where no core is full.

## Runs of datagrams

An earlier probe had put UDP segmentation at about 5%, since runs were two or three long. They grow with the pass, so it pays most just when a worker is behind.

- The kernel cuts a run into pieces of one length, and a last that may be shorter. So a link cuts an append in two to fill its datagram. That took 25.5 bytes an input against 25.2, without IP's headers, of which there are fewer.
- **We first padded bundles too** (`6ffc5ae9`). That sent relays 35.81 bytes an input where there had been 35.30, and no input was to take more. Bundles now go in pairs, the second cut to the length of the first, which needs no padding.
- The copies that a lossy link sends are never in a run. A virtual network may drop a run whole, and they exist to be lost apart.
- The kernel refuses a run on a route that must fragment. Those datagrams then go singly, as before.
- A players' port sends runs but does not take them. Relays flush every millisecond, so theirs are short, and direct players have none.

With padding, passes of 3 ms and two generators, which is the best case, the kernel's part of a worker fell from 327 ns an input to 128 (one profile each, on a busy machine).

**Relays gain little.** On AF_XDP, 86% of a relay's time is now the kernel's, nearly all of it the veth's sending and the far end's receiving. Its own code takes 0.5 µs an input. Only a real NIC can say more.
**The kernel's share on sockets did not fall.** It is three quarters of a worker's time, and flat: no function has over 4%. Each reply is for another peer, so there is no run to make.

## One append and one ack for each peer: not built

The aim was that a pass costs no more with 32 shards a worker than with 4. **That is missed:** it costs about 6% more, both on sockets (8.8 to 9.2 µs against 8.2 to 8.6) and bundled.
These are percentages of the six servers' cores, in profiles of full heirs, one each:

| | 32 shards | 4 shards |
| --- | --- | --- |
| The game's step and collisions, which measure the work done | 9.5 | 10.1 |
| Writing, routing and reading appends and acks | 1.8 | about 0.4 |
| Ending each shard's pass, and giving its log to the disk | 1.9 | about 0.5 |
| Packing each shard's batch, and checking it on the followers | 3.1 | 1.5 |
| Sweeping each shard by the clock | 1.3 | 0.7 |

Appends and acks already share a datagram for each peer. One message for each peer would save part of the second row: under 2%. The rest comes from each shard having a log, a commit point and replies of its own.
To merge those, one log would have to be split whenever a shard moves. We made passes longer instead, which thins all four rows.

## A lazy successor: not kept

The idea was one prompt follower, and a successor anywhere in the fleet that gets the log seldom. A dead server's players would then spread over all the others: 1.19 times the capacity on 20 servers, by arithmetic.

- **Laziness itself saved nothing that we could see.** With the successor's log sent once a tick, CPU was 8.55 to 9.08 µs against 8.82 to 9.19 on sockets, and 2.36 to 2.44 against 2.22 to 2.32 bundled.
  The bundled median rose by 0.6 ms, since the first of two acks had become the only one.
- **A successor that is in no quorum breaks T4.** The prompt follower's death would stop its leader's players for the 220 ms that it takes to be sure. That is 7% of the 3 s in which 1% may be late.
  The version that we measured left the quorum alone, and sent to the successor at once if the other fell silent, so it needed no model check.
- **What is left of the gain is more heirs,** and `node.neighbours` gives that already.

## Runs, longer passes and a profile, each by itself

An idle 32-core EPYC VM, one trial at a time, in shuffled order, at a load just over the limit. The build also had the followers that decode nothing. The host took much time in the first round.
*Fresh* is the share of inputs that got a reply of their own, which must be 95%. *On time* is at the worst server, and must be 99%. Each row adds to the one above.

| | Fresh, % | On time, % | p99, ms | CPU, µs | Held |
| --- | --- | --- | --- | --- | --- |
| **Bundled,** 29,000 on six servers | 60, 72, 65 | 67.5, 80.4, 76.0 | 245, 92, 163 | 2.05, 1.93, 1.94 | 0 |
| Runs to peers, and pairs of bundles | 65, 80, 73 | 67.6, 81.0, 78.6 | 249, 120, 182 | 1.95, 1.84, 1.86 | 0 |
| Twice the packets in a pass | 82, 90, 87 | 75.5, 89.0, 83.3 | 60, 68, 111 | 2.03, 1.82, 1.90 | 0 |
| Profile-guided | 84, 96, 98 | 81.7, 99.0, 99.1 | 138, 17, 13 | 1.94, 1.83, 1.74 | 1 |
| **Sockets,** 9,000 on eight servers, with runs | 87, 89, 85 | 98.3, 99.3, 96.0 | 19, 18, 20 | 8.23, 7.99, 8.11 | 0 |
| Twice the packets in a pass | 87, 96, 93 | 92.1, 99.3, 98.4 | 22, 17, 19 | 8.54, 7.88, 8.09 | 1 |
| Seven heirs, not four | 90, 96, 92 | 96.7, 99.5, 97.9 | 21, 16, 19 | 8.41, 8.11, 8.35 | 1 |
| Profile-guided | 93, 98, 98 | 97.7, 99.8, 99.6 | 19, 15, 15 | 8.33, 7.92, 7.86 | 2 |
| **AF_XDP,** 14,800 on four servers of two workers | 83, 86, 87 | 98.6, 99.1, 96.6 | 20, 19, 22 | 4.47, 4.39, 4.30 | 0 |
| Runs, and twice the packets in a pass | 94, 92, 89 | 99.8, 99.7, 99.5 | 17, 17, 18 | 4.20, 4.26, 4.36 | 0 |
| Profile-guided | 98, 98, 92 | 100, 100, 99.6 | 14, 14, 17 | 4.07, 4.05, 4.27 | 2 |

- **Longer passes are kept.** An earlier experiment had found them worse, when a reply took three passes. On sockets a full one now takes 4 ms, and in the noisy round that cost time. So this is as long as they should get.
- **`node.neighbours` stays at 4.** Seven heirs should carry 9% more than four, by arithmetic. They shortened the pause (579, 535 and 524 ms against 845, 580 and 657), but three more peers took 3% more CPU in the quiet rounds, and no more runs held.
  More peers also make it likelier that two crashes at once hit one shard.
- **The profile is from other traffic** than this: home networks, other frame rates, players who leave, 800 sessions. It used to be from `capacity.toml` itself.

## Admission

The aim was that the default lets in 90% of what the search finds. Offered far more than fits, with a kill:

| | Bundled, six servers: let in | On time at the worst server, % | Sockets, eight servers: let in | On time, % |
| --- | --- | --- | --- | --- |
| 330 ns an input kept for a takeover, and survivors 85% busy. An earlier build, which held 21,000 and 7,200 | 15,779 | 100 | 6,831 | 100 |
| Nothing kept, and 92% busy. The build above; on sockets with seven heirs | 22,779, 22,699, 25,557 | **98.0, 96.7, 92.4** | 6,634, 8,039, 7,369 | 99.9, 100, 99.7 |

So 92% breaks T1 when bundled, and we went back to 85%. We did not trace how much of that was the 15,000 who were refused and kept asking. The 330 ns are gone, since a takeover's steps now wait for spare time.
With that, bundled, admission [let in 91 to 95%](../../reports/twice-the-players.md#bundled-at-set-loads) when offered just the capacity, and T1 and T4 held. We did not offer it more again.

## Why sockets gained nothing

At `2a7952b8` the searches gave 1.28 times `f130a716` bundled, 1.15 on AF_XDP and 0.97 on sockets. We profiled the servers' cores after the kill, with the kernel, and the echo's beyond its limit: one profile each, on a busy 32-core EPYC VM.
The figures are µs an input, from each stage's samples. The echo's are scaled to its limit of 1,661 a core.

| Stage | The echo | Sockets, 5,400 on five survivors | AF_XDP, 11,000 on six workers | Bundled, 21,000 on five |
| --- | --- | --- | --- | --- |
| Receiving | 1.0 | 0.7 | under 0.1 | 0.06 |
| Sending: the call, the route, the buffer, the way down | 3.0 | 2.8 | 0.8 | 0.12 |
| Delivery to the generator, which loopback and veth charge to the sender | 1.9 | 1.8 | 1.2 | 0.08 |
| The lab's packet filter, after the kill | | 0.1 | | 0.01 |
| **The kernel in all** | **5.9** | **5.6** | **2.1** | **0.29** |
| The worker's own code | 0.1 | 1.7 | 1.4 | 1.1 |
| The server's other threads, half of it for the checker's reads | | 0.3 | 0.1 | 0.11 |

- **A worker's kernel costs what the echo's does.** Nothing there is ours to save. The profile is flat, and this processor pays for every return from a function in the kernel (Safe RET).
- **So a quarter off user space was 7% of an input,** which is about what a search can resolve.
- **Probes fail because the worst heir is full:** 1,160 sessions at 8.5 µs are 99% of its core. It then merges replies, and fails T2 or T1 as chance has it. On the idle machine the generators mostly sent under 0.1% late, so they were not the limit.
  A full worker never sleeps, so there is no wake-up to save.
- **Our guess, a pass that is limited by time, was wrong.** That would shorten passes on sockets, and shorter ones are worse. These had 6,200 sessions on six servers, three times each:

| Datagrams in a pass, at most | Inputs with a reply of their own, % | On time at the worst server, % | Held |
| --- | --- | --- | --- |
| 320 | 92.5, 96.7, 97.6 | 99.3, 99.7, 99.9 | 2 |
| **512,** as it is | 96.8, 99.3, 99.3 | 99.4, 99.9, 100 | 3 |
| 768 | 97.4, 99.4, 99.5 | 98.3, 99.8, 100 | 2 |
| 512, with 10 shards a worker and not 32 | 99.3, 99.3, 99.4 | 99.9, 99.9, 100 | 3 |

**The aim of 1.4 is beyond the roofline on this machine.** The echo holds 1,661 a core, and would hold 1,384 if it too lost one server of six. That is 1.49 times `f130a716`. To reach 1.4, all else would have to fit in 0.4 µs.
With only the 1.1 µs of a bundled input, it would be 1.26.

## What is left

[At `a8818434`](../../reports/twice-the-players.md) all three aims are still missed. A survivor's *budget* is its core's time for each input, at the capacity found.

| Path | Ratio, plain and profile-guided | Budget now, µs | For the aim | Where it goes |
| --- | --- | --- | --- | --- |
| Sockets | 1.16, 1.17 | 8.3, 8.3 | 6.9 | The echo's own budget was 7.2 on that VM. So we have 86% of the roofline, and the aim is beyond it |
| AF_XDP | 1.38, 1.43 | 4.2, 4.0 | 3.6 | About half is the kernel's, and over half of that is the veth's delivery, which a real NIC would not charge to the sender |
| Bundled | 1.41, 1.70 | 2.2, 1.8 | 1.5 | 1.8 and 1.5 are CPU, which [the input's own path](straight-path.md) divides by stage. The rest is room for [the takeover](heirs.md#the-debt) |

- **Bundled, the takeover now needs more room than its players do.** States logged twice as often would halve the replay, for 3.3 bytes an input. No input was to take more bytes, so we did not try it.
- **A move for balance still replays at full pace,** and a successor reads its whole backlog at once, in about 4 ms. Both could be spread out too.
- **The profile is worth 1.21 times bundled,** and nothing that we can see on sockets.
- One attempt at the baseline and renet was of no use. Its host kept the cores waiting for as long as they ran, and the one search of each that ended gave 143 and 130 a core.
