# Where a fleet's 20 ms go

[On many machines](fleet.md) we missed the 20 ms and blamed the network, without having timed it. This is the profile, of commit `236428b`. Two of our beliefs were wrong.
Every run has a row in [fleet-runs.csv](../../reports/fleet-runs.csv). The VMs are shared, and their speeds differ by up to a factor of 2: the same settings gave 98.9% and 74.8% at the worst server, minutes apart.

## How it was timed

Six servers and five or six generator VMs of 8 cores, bundled, MTU 60,000, for 10 timed seconds unless it says otherwise. We asked for twice as many VMs and could not get them, so **no wide bundled fleet was profiled** here. [One was timed later](fleet.md#200000-on-56-vms).

On every VM a packet ring kept the time of one of our datagrams in eight, chosen by its last byte, so that sender and receiver kept the same ones. Two VMs' clocks were matched by taking the fastest datagram each way as equally fast.
The hold is the servers' `reply_hold_seconds`. The waits in bundles and sockets were not timed: they are what remains. Flights are counted by datagram, not by input.

## The typical input

5,500 sessions a server, two workers. Means in ms; one run each, or two.

| Bundle wait, `gather_us` | Flight up | Hold | Of that, two flights | Flight down | The rest | Median input | On time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000, 800 | 1.3, 1.5 | 4.1, 4.5 | 2.1, 2.4 | 1.3, 1.6 | 2.8, 2.8 | 9.5, 10.3 | 99.0%, 98.1% |
| **1,000, 500** | 1.1 | 3.3 | 2.0 | 1.2 | 1.8 | 7.5 | 99.8% |
| 500, 300 | 1.7, 1.8 | 3.3, 4.2 | 2.2, 2.8 | 1.9, 2.3 | 1.1, 1.3 | 7.9, 9.6 | 98.8%, 98.0% |
| 0, 200 | 1.7 | 3.9 | 2.8 | 2.1 | 1.0 | 8.6 | 99.3% |

"The rest" is a median less three means, so it is rough. Four flights are over half of the time. Waits shorter than a millisecond make more datagrams, and lose in the tunnel what they save.

`perf record -a -F 999` for 4 s, in cores:

| A server's VM, at 558,000 inputs a second | | A generator's VM, at 660,000 | |
| --- | --- | --- | --- |
| Taking inputs (all that is inlined in `unbundle`) | 0.20 | The crowd and its checks | 0.67 |
| The game | 0.11 | The game | 0.34 |
| The cipher | 0.09 | The client | 0.30 |
| Replies and the owner's timers | 0.07 | Bundles | 0.20 |
| Replication | 0.06 | The cipher and deltas | 0.20 |
| libc, and the rest | 0.10 | libc, and the rest | 0.27 |
| The kernel, in our threads | 0.10 | The kernel, in our threads | 0.15 |
| The journal's thread | 0.03 | | |
| The tunnel's process | 0.28 | The tunnel's process | 0.23 |
| Interrupts and kernel threads | 0.23 | Interrupts and kernel threads | 0.15 |

## The late input

We found three causes. We did not trace single inputs, so we cannot give each its share.

1. **One VM is slow for some tens of ms.** Of the flights over 8 ms in any 50 ms, 81% to 99% left or reached one VM, often the one with the most steal time. Its sending stops for 9 to 31 ms at a time, often while it still receives.
2. **One direction between two VMs slows for 100 to 250 ms.** In the one that we plotted, flights rose from 2 ms to 88 and fell back, while the other direction stayed under 8.
   The guests' TCP repeated almost nothing, so it happens below them. Replication survives this, because either follower's ack will do. A player has only one path.
3. **Our own long passes.** A reply needs three passes: the owner's, the follower's and the owner's again. Each reads at its start and sends at its end. At 9,500 sessions on two workers, passes on the two slowest VMs
   averaged 1.5 and 2.0 ms, against 0.5 or 0.6 on the others. Those two held 14% and 18% of replies for over 10 ms, and shed 33,000 packets a second. Flights between servers had a p99 of 5.3 ms.

**We had believed that the tunnel fails at 100 MB/s. It was the third cause.** With four workers and 10,000 sessions, a server sent 95 MB/s, flights averaged 0.9 to 1.3 ms as at half the load, and 0.07% of replies were held for over 10 ms.
That run still had only 98.99% on time: generators sent 2% of their inputs late.

These were not causes: the journal (on tmpfs, 98.6% on time); sharing cores with the tunnel (workers waited for a core for 1% to 5% of the time that they ran); a host's quota (slow flights have no period of 100 ms).
With only four cores online, workers waited for a fifth of it, and runs were no better. No server logged a warning in these runs.

## The settings that followed

Shards are first dealt to servers in turn, and the lab deals stretches of shards to generator threads in turn. So with as many generator VMs as servers, and *k* shards for each thread, a VM talks to about *k* servers.
8,000 sessions a server, 20 timed seconds, alternated, two runs each:

| Workers | Servers for each generator VM | p50, ms | p99, ms | On time, % | At the worst server |
| --- | --- | --- | --- | --- | --- |
| 2 | 3 | 9.0, 7.8 | 28.5, 19.5 | 97.3, 99.2 | 87.8, 97.7 |
| 3 | 1 | 6.8, 6.7 | 17.0, 17.0 | 99.3, 99.3 | 97.4, 97.9 |
| 3 | 2 | 6.9, 6.8 | 15.2, 15.6 | 99.7, 99.6 | 99.1, 99.2 |
| 3 | 3 | 7.3, 6.9 | 19.5, 14.6 | 99.2, 99.7 | 96.8, 99.5 |
| 4 | 2 | 6.8, 6.7 | 16.6, 15.2 | 99.6, 99.6 | 98.6, 99.3 |

One server for each VM makes the fewest datagrams, but then one slow path delays all of a server's players. Three or four workers, and two or three servers, cannot be told apart.

**The one long run missed T1.** [Two minutes](../../reports/fleet/steady-6-8000.json) with the last row's settings had 98.82% on time, and 97.78% at the worst server; the echo had 99.91%.
Every server released 99.7% of its replies within 10 ms. The two generator VMs that lost 0.11 and 0.28 cores to their hosts had 96.8% and 97.7% on time, and the other four 99.5% to 99.7%. So generators need the spare VMs more than servers do.

## Direct: the tunnel slows with the number of peers

Direct, sessions for each server fell as the fleet grew, while our CPU did not change. We had suspected both replication and the players' traffic. On 20 servers with 550 sessions each, MTU 1,500, 8 timed seconds, one run each:

| Players dealt to generators | Shards a worker | Servers for each generator VM | `gather_us` | p50, ms | On time | At the worst server |
| --- | --- | --- | --- | --- | --- | --- |
| in turn | 16 | 20 | 1,000 | 16.8 | 77.74% | 27.62% |
| in turn | 2 | 20 | 1,000 | 14.8 | 88.70% | 64.10% |
| by shard | 4 | 2 | 1,000 | 8.3 | 99.49% | 97.46% |
| by shard | 2 | 1 | 1,000 | 7.8 | 99.88% | 99.40% |
| **by shard** | **2** | **1** | **500** | 6.6 | 99.94% | 99.65% |

A server's VM handled 58,000 to 60,000 datagrams a second in each. Fewer replication peers gave 2 ms, and fewer generator VMs for each server gave 7. The bare echo agrees: at 550 its median was 6.7 ms when each VM talked to 20 others, and 2.5 ms with two.
So it is the tunnel, which has a connection for each pair of VMs; a real network card does not know how many machines its packets come from.

Dealing by shard is the lab's rule for relays. To use it for direct players we built the lab with one change: the one that `--by-shard` now makes. The servers were unchanged,
and each player still had a socket and datagrams of its own. Real players are not grouped so; it only takes the tunnel's cost out of the comparison. Fewer and larger generator VMs were not tried.
[The comparison](../../reports/many-machines.md#direct-on-5-10-and-20-servers) uses the last row's settings.

**Those two passes on 20 servers were luck.** In the comparison's 17 runs on 20 servers, the worst server kept 99% once; the echo's, at 790 to 1,440 sessions, did in 4 of 18. The median and the overall share now hardly depend on the fleet's size, but the worst of 20 still does.
