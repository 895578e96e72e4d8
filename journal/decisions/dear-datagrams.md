# Where a datagram is dear

## The questions

[On the last fleets](fleet-with-spares.md) our four flights took about 6 ms, where the floor's whole median was 4.9 with the same bytes. One machine has no tunnel, so it cannot say why.

1. How many datagrams does a server send beside the floor's, and what do they cost its machine?
2. Which period of passes, how many neighbours and which scheduling give the fewest late inputs? Two runs on one fleet differ by 8 points, so settings rotate by the second within a run.

Eight servers, each with the load that it has among 200,000, are the fewest that give a worker its six neighbours. With their generators, that takes 16 machines.

**No setting of ours gains much. The generators' machines make most of the lateness.** They were shared VMs of AMD family 25, with 4 of 6 cores online and polling. The build was `c917e6fb` with the rotating settings, which the commit after "Try settings that rotate by the second" reverts. Balance and admission were off. It took 29 core-hours.

## What a datagram costs

A server with 7,700 players sent 16,000 datagrams and 28 MB a second, which is about the floor's count too. The tunnel, one thread, took 0.45 cores for that, and 0.33 for half the datagrams. The host took about 0.5 more outside the VM.
So we had guessed wrongly that we send several times the floor's datagrams. Many passes find no input, because bundles arrive in clumps.

## The settings

Each cell has six seconds of one run: the share on time, and the median in ms. A column is one run, so compare only within it. The shares differ by 2 points by chance.

| Period of a worker; of a generator | Run 1 | Run 2 | Run 3, two neighbours | Run 4 | Run 5, journal in memory | Run 6 | Run 7, two neighbours |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As they choose | 94.5; 9.8 | 86.0; 11.0 | 92.2; 9.0 | 92.8; 12.2 | 95.3; 9.2 | 94.9; 9.0 | 96.3; 7.5 |
| 0.5; 0.5 ms | 94.6; 9.8 | | | | | | |
| 1; 1 | 96.0; 10.2 | | | 90.7; 12.2 | 92.6; 9.3 | 96.0; 9.0 | 97.3; 8.2 |
| 1.5; 1.5 | | | | 89.9; 10.8 | 93.1; 10.8 | | |
| 2; 2 | 94.7; 12.2 | | | | | | |
| 1; 1, pinned | 95.9; 10.0 | 86.9; 11.4 | 94.9; 9.3 | | | | |
| 1; 1, `SCHED_BATCH` | 95.8; 10.0 | | | | | | |
| 1; 1, pinned and real-time | | 81.4; 11.7 | 88.6; 10.5 | | | | |
| 0.2; 0.2, pinned and real-time | | 48.3; 20.4 | 72.1; 14.9 | | | | |
| 1; 1, with no write to the journal | | | | | | 97.1; 9.0 | 97.0; 8.1 |
| 1; 1, with a pass for peers alone as soon as one sends | | | | | | 97.7; 8.4 | 98.1; 7.1 |
| The same, with no write | | | | | | 96.6; 8.7 | 96.2; 7.3 |

- **The naps stay.** No fixed period beats them by more than the noise, and twice the datagrams from generators is a cliff.
- **Real-time priority loses,** because the tunnel then waits for a core in our place.
- **The journal costs no measurable time.**
- **Passes for peers alone lost.** They take 0.3 to 0.6 ms off the median, for a fifth more CPU, and the share on time does not move.
- **Two neighbours take 1 to 2 ms off the median,** and halve a server's datagrams. But each heir would take half of a dead worker's players, which costs a third of capacity. The default stays at six.

## The generators

In run 7, the three best servers' generators had lost 0.03 to 0.15 cores to their hosts. Followers caused 5% of the late inputs, and the generators and the network to them 88%. The lab gives its worst machines to generators, which were 53% busy.
So five servers were then given twice as many generators. These are runs of 15 timed seconds, in a noisier stretch.

| Players on a generator's machine | Late | The floor | Times the floor | Medians, ms |
| --- | --- | --- | --- | --- |
| 7,700, three threads | 10.6% | 5.3% | 2.0 | 9.3 and 6.2 |
| 3,850, three threads | 7.0% | 4.9% | 1.4 | 8.4 and 5.3 |
| 3,850, two threads | 16.9% | 16.4% | 1.0 | 9.0 and 7.7 |

In the last, one server had 32% on time and its floor 23%. Only moving its players could have helped.

**Two flights are not built.** They would take the follower's stage, about 2.5 ms, out of the median. But that stage causes 5 to 17% of the late inputs, so it is not what stands in the way.

## What grows with the fleet

240 workers and 1,440 shards ran on one thread and a made-up clock, in the rig of `testing/cost`, and one worker's passes were timed. Its caches were cold at every pass.

| | Cost | Now |
| --- | --- | --- |
| A status | 2.5 to 3.7 ms of the first worker, and 374 kB. Each generator's machine asked for four a second, so every server of a million stalled for over 1% of its time, and every tunnel had those bursts | The worker only copies what it is made from. One machine asks, each server in turn, and tells the others what has changed |
| A round of the lease, every 0.6 s | A datagram to every other server in one pass, and as many answers | Twelve questions a tick, unless an answer waits for the lease |
| Gossip, admission and placement, every 0.1 s | 1.5 ms, and 8 kB | As it was |

Neither change was timed by itself on a fleet.
