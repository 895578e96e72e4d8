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

An heir has two debts: the steps in the dead leader's log, and the quarter of a second of inputs that each player then brings. The first was paid at a rate that grew with the length of a pass, and the second all at once.

| Option for the second | |
| --- | --- |
| A queue of the inherited players' packets, unopened, in which a longer one replaces the one that it repeats | A draft. It needs 140 lines, and a forged packet can displace a real one |
| Step a few of each packet's inputs | Every packet then costs a reply, and the client stops repeating the rest. Not built |
| **Open the packet, and drop it if the pass has no steps to spare** | Chosen. A client that hears nothing puts every input in every packet, so it is the queue. Only authentic steps count against the budget |

Both debts now draw on one budget, of 1,500 steps for each pass, which are made in place of the sleep. An overloaded worker has no spare time, and goes on as before.

**The first version was too mean.** It granted nothing after a pass that left any packet in the queue, and the pause grew from 285 ms to 330 to 660. Our guess is that the tenth of the crowd that sends in one instant
always arrives in such a pass. It now stops only when the queue has not been empty for a whole tick.
