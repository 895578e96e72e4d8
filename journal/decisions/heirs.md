# What a kill costs its heirs

**The problem.** [Catching up in spare time](passes.md#an-heirs-spare-time) kept an heir's own players on time. But the pause at capacity grew from about 300 ms to between 396 and 773.

## The debt

An heir of 940 bundled players owes 235,000 steps of the old leader's log, which is about 40 ms of its core. The players then bring 25 steps each, which is a tenth as many.
What it has to spare is what it keeps for those players: a fifth of its core, or 35 ms in the 175 ms before it is sure of the death. So at capacity the debt just fits, if it is paid evenly and none of that time is wasted.

`f130a716` paid at 3 steps a µs, which is over twice the spare time, and then waited. The spare-time rule granted 1,500 steps a pass. Near the limit a pass takes 3 ms, so that was a third of the spare time, and nothing at all behind a queue.

## Ways to pace it

One build had a switch for each (the commit "Try ways to pace a takeover"). `capacity.toml` was cut to 10 s, with 22,500 bundled sessions on six servers and `--lean 0.8`.
Two trials ran at a time, in shuffled order, on a 32-core EPYC VM that was also compiling at a low priority.

| Replay | From, ms | The players' own backlog | Bystanders on time, % | Pause, ms | Held |
| --- | --- | --- | --- | --- | --- |
| In spare time | 80 | In spare time | 99.72, 99.56, 99.86 | 421, 567, 403 | 3 |
| 3 steps a µs, about as `f130a716` | 80 | At once | 99.14, 96.63, 97.82 | 326, 318, 327 | 0 |
| 2 | 45 | At once | 98.51, 98.78, 99.15 | 316, 318, 333 | 1 |
| 2 | 45 | From the same budget | 98.18, 98.81, 99.53 | 311, 320, 326 | 1 |
| 2 | 45 | The same, each step counted thrice | 98.69, 99.40, 99.78 | 333, 321, 380 | 2 |
| **1.3** | 45 | **At once** | 99.45, 99.46, 99.81 | 322, 325, 320 | 3 |

**We had blamed the wrong debt.** Holding back the players' backlog gains nothing that we can see. It was the pace of the replay that made the bystanders late.

1.3 steps a µs is just this debt divided by this time, and would be wrong for any other load or game. So the rule has no rate. After a share of the time that it takes to suspect a leader, its successor has replayed that share of each shard's sessions.
The old limit of 3 steps a µs stays, for a debt that cannot fit, but is no longer halved behind a queue: at 30,000 sessions that would be too slow. `serve/catch_up.rs`, its counter and three constants are deleted.
That was a wrong guess about the queue: [a later search](twice-the-players.md#a-takeover-that-yields) found an eighth of the pace better there, unless the worker is overloaded.

## How evenly the load lies

With the uneven crowd, the busiest of six servers had 1.02 to 1.03 times the mean before the kill: balance had already undone the crowd's skew. After it, the busiest heir had 1.28 times that mean. Four heirs make 1.25, and five would make 1.20.

| Option | Measured | |
| --- | --- | --- |
| Choose each shard's successor by sessions and by the peers' loads, not by the count of shards | It could win the 2.4% between 1.28 and 1.25. Each change of a successor is a write to etcd | Not built |
| Balance a full cluster too: a taker may be 110% busy, not 85%, and the slack is 3%, not 7% | On twelve servers, bystanders were 97.2, 98.0 and 98.8% on time bundled, against 99.7, 99.8 and 98.9. On sockets the busiest still had 1,319 to 1,331 | Not kept. Each move is one more replay |
| Eight heirs | On twelve servers with 13,800 direct sessions, the busiest had 1,324 to 1,342, against 1,475 to 1,495 with four. Bystanders: 99.8% thrice, against 99.0, 99.1 and 93.3 | A setting, as before |
| **Six heirs** | Below | The new default |

The second and third rows are from the busy machine. These are from an idle EPYC VM, in turn, at `2c512e43`, each at a load just over the limit:

| | Heirs | Sessions of the busiest | On time at the worst server, % | Bystanders, % | CPU an input, µs |
| --- | --- | --- | --- | --- | --- |
| Bundled, 25,000 on six | 4 | 5,202, 5,051, 5,318 | 93.6, 94.5, 94.6 | 95.5, 96.8, 95.2 | 1.88, 1.82, 1.80 |
| | 5 | 5,071, 5,097, 5,054 | 98.3, 98.5, 99.7 | 98.5, 98.5, 99.7 | 1.82, 1.87, 1.75 |
| Sockets, 6,000 on six | 4 | 1,283, 1,261, 1,270 | 97.7, 99.3, 98.5 | 98.1, 99.0, 98.7 | 8.77, 8.56, 8.56 |
| | 5 | 1,208, 1,222, 1,225 | 88.0, 96.8, 99.4 | 89.8, 98.6, 99.6 | 8.76, 8.77, 8.50 |
| Sockets, 13,200 on twelve | 4 | 1,432, 1,474, 1,412 | 95.7, 92.7, 95.3 | 97.5, 95.7, 97.5 | 8.67, 8.57, 8.45 |
| | 6 | 1,332, 1,315, 1,333 | 99.2, 98.5, 98.8 | 99.5, 99.1, 99.2 | 8.47, 8.56, 8.53 |

So more heirs helped bundled and on twelve servers. On six servers with sockets no gain showed: in the two bad runs, 7.4% and 2.4% of the inputs left their generators late.

By arithmetic, six heirs carry 7% more than four in any fleet of seven servers or more, and eight 11%. We stopped at six, because [one network](fleet.md#200000-on-56-vms) was 2 ms slower with eight.
The price is in a double crash. Of the other 19 in a fleet of 20, up to 12 now share a shard with a given server, where up to 8 did.

## A worker that fails with time to spare

Bundled probes failed T1 at one server while the survivors were only 80% busy. We guessed at the snapshots of the repair, and at their page faults. A profile in steps of 50 ms showed neither.
It showed one worker giving 15 to 20% of its core to `Guard::with_meter` and the clock, from one moment on.

The guard [times one step in 128](../bugs/slow-step.md), and times every call for a second once such a sample takes 250 µs. It went by the wall. So any thread that took the worker's core during a sample set that off,
and a worker that never sleeps loses its core to its own journal and HTTP threads all the time. A fifth more work for a second is more than an heir has.

| Option | |
| --- | --- |
| Time every call for 50 ms, not for a second | A player whose every tenth step is slow could hide |
| **A sample also reads the thread's CPU clock** | Chosen. It is one system call in 128 steps. A step that sleeps is now left to the watchdog, which needs it to last 500 µs |

## Admission

The default should let in 90% of what the search finds, and never more than it. These are from the idle VM at `2c512e43`, with a third more offered than fits. The capacities are judged from its probes at set loads, not from a search.

| | Capacity, about | Let in | Share, % | On time at the worst server, % |
| --- | --- | --- | --- | --- |
| Sockets, four heirs | 5,700 | 4,145, 4,540, 4,677 | 73 to 82 | 100, 99.98, 100 |
| Sockets, five heirs | 5,800 | 4,713, 4,642, 4,937 | 80 to 85 | 100, **95.5**, 100 |
| AF_XDP, six runs | 12,700 | 9,098 to 10,370 | 72 to 82 | 99.8 or more |
| Bundled, five heirs | 24,000 | 24,088, 26,936, 26,322 | **100 to 112** | **95.7, 96.9, 94.0** |

**So bundled admission let in too many,** and more still as inputs got cheaper: 34,425 and 35,420 on the busy machine, with 90 and 77% on time.
It kept room for the inherited players' inputs. But the replay and their backlog take 3 µs a tick for each, whatever an input costs. We had [removed that reserve](passes.md#admission) when the spare-time rule came, and had only offered it the capacity since.
Admission now keeps whichever is larger: the room for the takeover, or that for its players. On the direct paths nothing changes.

**The direct paths missed the 90% here.** At their capacity the survivors are 99% busy, and hold only because passes grow long and up to 5% of replies are merged. Admission aims at 85%, and would have to aim at about 93.
We left that. A game with costly steps has neither cushion, and the trials of [zones](../../reports/zones.md) rest on 85.

[Against real searches](../../reports/twice-the-players.md#the-pause-and-admission), at `a8818434`, it let in 91 to 94% on sockets and 89 to 98% on AF_XDP. We did not trace what raised those.
Bundled it let in 98 to 104%, and T1 and T4 held, but that leaves no slack. In the probes that held, the pause was 277 to 311 ms.
