# Many machines

The aim was 200,000 sessions on a fleet. We had 12 VMs for about ten minutes; five later requests, for 12 to 87, were refused.
Later we had up to 59, and ran up to 60,000 sessions. At last 200,000 played, [on too few VMs](#200000-on-42-vms), and then [on nearly enough](#200000-on-56-vms): safely, but at best 98.5% on time. So the aim is **not met**. The runs are in [the report](../../reports/many-machines.md),
and the later ones each have a row in [fleet-runs.csv](../../reports/fleet-runs.csv). This is what we learned.

## Bundles do not fill in a large fleet

**The problem** showed on paper, while planning the run. A bundle holds what one relay thread has for one worker; call that pair a lane.
Tokens named a relay at random, so every relay talked to every worker. 200,000 sessions need about 134 relay threads and 100 workers. That is 13,400
lanes with 1.5 inputs a millisecond each: about 10 million datagrams a second for 20 million inputs. Lanes grow with the square of the fleet,
and players only in step with it. So the larger the fleet, the less a relay bundles.

| Option | |
| --- | --- |
| Wait longer | Even 4 ms each way leaves 3.3 million datagrams a second, and takes up to 8 of the 20 ms. Not tried. |
| Bundle for a server, not a worker | Divides the lanes only by the workers of a server, and hands every packet from one core to another. Not tried. |
| A second tier of relays | One more hop, and more cores. Not tried. |
| **Choose a player's relay by its shard** | Chosen. Each relay gets one stretch of the shards, so there are at most about as many lanes as shards and relays together: 1,700. |

It is one function, `Cluster::relay_of`, and it changes only which relay a token names first. Any relay still serves any player, so a failover or a
relay's death works as before. The lab deals players to its generators in the same way.

Measured at `0fc6948` on 12 cores of one machine: 8 servers of 4 workers (`cluster.shards = 192`, `gather_us = 2000`), and
`surefoot-lab load --sessions 4000 --generators 32 --bundled --bundle-wait-us 4000 --bundle-bytes 16000`, with `fleet-scattered` and `fleet-probe` cut to 7 s.
Two runs each, in turn; the servers' counters over 3 s, at 400,000 inputs a second.

| Dealt | Bundles in, a second | Out | Workers' cores busy | p99, ms |
| --- | --- | --- | --- | --- |
| in turn | 213,300, 212,700 | 206,500, 205,900 | 2.79, 2.94 | 10.7, 10.8 |
| by shard | 45,600, 45,700 | 44,200, 44,200 | 2.19, 2.42 | 10.6, 10.7 |

That is 4.7 times fewer datagrams, with 32 workers. The price: a crowded shard now crowds one relay too, and relays chosen for being near
to players can be dealt this way only within each region.

## Where the 20 ms went

No run on the first 12 VMs kept T1 at every server. The median was about 9 ms, against the bare echo's 2.9: an input makes a second round trip, to a follower,
and waits in two bundles. That leaves 11 ms for a tail in which the echo alone had a p99 of 10 ms.

- **The servers were not short of CPU or dropping packets.** At 10,000 sessions a server, workers were 43% busy, no socket overflowed, and 99.1% of replies
  were released within 10 ms of reading the input. The server sent 99 MB/s.
- **Hosts took cores away.** In that run, one generator's VM lost 2.4 cores to steal time, sent 38% of its inputs late, and had 77.6% on time. The other
  five had 97.7% to 98.7%. The run with faults had the same shape: 76.4% on one VM, and 97.3% to 98.4% on the rest.
- **That is not all of it.** Even the quiet generators missed 99% in those two runs, and servers lost time to their hosts as well. We did not separate the rest.
- **Shorter waits did not clearly help.** `gather_us` 500 and a bundle wait of 1,000 µs, for 1,000 and 1,500, moved the median from 9.1 to 8.7 ms, but at a lighter load.
  The hosts' noise was far larger.

Next we would have kept only the quietest VMs of a larger fleet, and tried generators and workers that never sleep. Both were done later: see below.

With `node.saved = "disk"`, only 79% of replies were released within 10 ms, and 24% at the worst server; 83.6% of inputs were on time. That run was
also the one with the most steal time on the servers, so it is no fair price for the disk.

## Steal time came from halting

Direct runs missed T1 even at 100 sessions a server, with VMs that were mostly idle and yet lost up to 1.4 cores. So it was not load. Our reading: a core that
halts between passes gives its place on the host away, and waits to get it back, a thousand times a second.

| Tried | |
| --- | --- |
| Use the quietest VMs of a larger fleet | Not enough: none of 18 runs held. A VM that is quiet in the probe is often noisy 20 s later. |
| A loop of the lowest priority on every core | Far worse: 68% on time, against 99.5% just before. Every VM lost about half a core, which looks like a quota that the VM's own threads on the host share. |
| The journal on tmpfs | No clear change. |
| **Poll for 5 ms before halting, with one core offline** | Chosen. The kernel does it: `guest_halt_poll_ns` in `/sys/module/haltpoll/parameters`, with `guest_halt_poll_allow_shrink` off. |

Four fleets of 5 servers each played four settings, in rotated order: direct, 400 sessions a server, 8 timed seconds.

| Poll, cores offline | At the worst server, % on time | Cores stolen from a server |
| --- | --- | --- |
| none, 0 | 98.3, 99.2, 99.7, 99.2 | 0.08 to 0.29 |
| 0.2 ms, 0 | 95.8, 98.6, 99.7, 98.4 | 0.12 to 0.14 |
| 0.5 ms, 1 | 98.9, 99.8, 98.9, 96.9 | 0.00 to 0.04 |
| 5 ms, 1 | 99.0, 99.9, 99.2, 99.9 | 0.00 |

The effect on steal time is plain; that on lateness is suggestive, from four runs. It is no cure. On VMs of 8 cores a host still sometimes takes 0.2 or 0.3 cores,
and one such server fails T1 for the fleet: in `bundled-12`, the server that lost 0.31 cores released 89% of its replies within 10 ms, and the other eleven at least 99.6%.
The more servers, the likelier that is. Polling keeps every online core busy, so it suits only machines that are not shared with your other work.

## The shape of a bundled fleet

Six servers and seven generator VMs of 8 cores, 42,000 sessions, 8 timed seconds. Noise between runs is as large as most effects: the same settings gave 93.7% and 96.4% at the worst server.

- **Fewer shards, fewer lanes.** 6 shards a worker instead of 16 cut the packets into a server's VM from 47,000 a second to 32,000. With 16, none of seven runs kept T1 at every server;
  with 6, four of eight did. Other settings varied too.
- We could not tell two workers from three, bundle waits of 0.5 ms from 2, or peer datagrams of 1,400 bytes from 16,000. [The profile](fleet-profile.md) could, for the first two:
  two workers are too few from 8,000 sessions, and the longest waits add 2 ms to the median.
- **We thought that the network limits a server** ([it was our long passes](fleet-profile.md#the-late-input)). At 10,000 sessions its VM sends 100 MB/s, and three runs had 89% to 94% on time, with the process at 1.3 to 1.7 cores. With four workers and shorter waits, 10,000 later had 99.0%. At 5,000, all five short runs on six servers held, but not the long one.
- **A generator costs three times what a server does:** 4.5 µs an input, against 1.5. One VM carried 6,000 sessions, and 8,000 with 2% sent late.
- With real relays, a VM carried 2,200 to 2,400 players on four or five generator threads and two or three relays. At 3,000 it collapsed, as below.

## Real relays overloaded the generators

We guessed that a generator's core could carry 1,100 players with a datagram each. On these VMs it could not: 81% of inputs left late. Then the overload fed
itself. Clients that are behind repeat their inputs, so an input cost 222 bytes up instead of 38, a server's VM took in 236 MB/s, and the generators' VMs dropped
119,000 datagrams a second each at full sockets. 7.8% were on time. No safety promise broke, and every session that had got in was read back. By sockets, a thread later carried about 500.

## 200,000 on 42 VMs

The plan needed about 60 VMs of 8 cores. Seven requests, for 16 to 81, were refused, and we could get no more than 42, beside etcd's three. The choice was a smaller load that might keep the 20 ms, or the full load
that would not. Ten seconds at 140,000 had only 89% on time, so we spent the long runs on 200,000: they show safety and the 2 s at the size that we aim for. [The figures](../../reports/many-machines.md#earlier-on-42-vms) are of `236428b`.

- **We misread the servers' CPU.** 1.02 cores each for 8,000 sessions looked like room to spare, so we blamed the 86 MB/s that each VM sent. [The profile](fleet-profile.md#the-late-input) showed that
  two workers at that load make passes too long on the slower VMs, and that the tunnel has no fixed limit there.
- **Hosts took cores away.** Over the two minutes one server's VM lost 1.1 cores, and the worst server released 32% of its replies within 10 ms. In the first try, the three servers that
  lost the most were among the four slowest. With every VM in use, the probe could only give the noisy ones to the generators.
- **The generators were late too:** 8% of inputs left over 2 ms late, at 11,800 sessions a VM. At 7,700, on a small fleet, 0.1% did.
- **That is not all of it.** At 100,000, with the seven noisiest VMs left out, servers lost 0.02 cores on average and 98.3% were on time. The median was 9.3 ms, where five servers with 4,400 sessions each had 5.9.
  The echo's grew too, from 1.9 to 3.0 ms. So we have no evidence that 60 VMs would have kept T1.
- **The dropped inputs were one server's.** All but two fell from 68 s to 71 s. We did not keep the logs, but the counters show that only one server made fillers: the one whose host took 1.1 cores, and 3 at worst.
  Its players' socket overflowed 44 times a second, it shed four times as many packets as any other, and it gave shards away. So it held a silence against its players that was probably its own.
  Fillers are held only after 250 ms of unbroken backlog, which shedding makes rarer. That guess was too kind: [such a server must step aside](limping.md).

## 200,000 on 56 VMs

With the profile's settings, a cheaper build and 50 to 58 VMs, the median at 200,000 halved, to 7.8 ms. [T1 was still missed](../../reports/many-machines.md#200000-sessions). These are all the bundled trials at that load:
`39e7708`, ten timed seconds, in order. After the fifth we left out one slow VM.

| Servers, generator VMs | `node.neighbours` | Servers for each generator VM | p50, p99, ms | On time | At the worst server | Inputs dropped |
| --- | --- | --- | --- | --- | --- | --- |
| 21, 28 | all | 3 | 13.8, 223 | 80.0% | 18.9% | 1,336 |
| 21, 28 | 4 | 3 | 8.4, 93 | 97.6% | 73.9% | 2 |
| 20, 30, five workers | 4 | 2 | 8.4, 118 | 94.3% | 59.1% | 0 |
| 24, 24 | 4 | 2 | 7.6, 117 | 92.1% | 0.0% | 0 |
| 24, 24 | 4 | 4 | 8.6, 23 | 98.2% | 90.7% | 0 |
| 24, 24 | 4 | 4 | 8.7, 98 | 95.7% | 84.1% | 0 |
| 24, 24 | 8 | 4 | 10.2, 142 | 94.7% | 69.2% | 3 |
| 21, 28 | 4 | 3 | 8.0, 22 | 98.6% | 89.9% | 0 |
| **24, 32** | **4** | 3 | 8.1, 20 | 98.97% | 94.6% | 1 |

- **Few neighbours help on this network.** The seven medians with four were 7.6 to 8.7 ms; the one with eight was 10.2, and the one with all 13.8. The price is that each heir takes a quarter of a dead server's players.
- **Some VMs' networks are slow, and the probe cannot see it.** We timed the fourth run's flights. At one server 24% of those leaving took over 8 ms, with a p99 of 83 ms, though its host stole only 0.05 cores and it released
  99% of its replies within 10 ms. At most servers it was under 1%. So the tunnel has no one limit, but a VM or a path can have its own, and it changes by the minute. That is why we used 24 servers, not 20: fewer bytes for each. CPU was not short.
- **We feed such a queue.** A [delta](deltas.md) covers up to two round trips, so late replies are larger. Most servers sent 66 to 70 bytes a reply, and the slow ones up to 194. We have not tried to bound that.
- **The echo does not show it.** It had over 99.9% beside the worst runs. But it lasts 8 s against 120, has one round trip and no replication, and its replies do not grow.
- **The worst server is a lottery.** `steady-12-100k` and `steady-24-200k` have the same load on every VM. The first, on picked VMs, had 99.65% on time; the second, which needed nearly all of them, 98.46%.
  In `steady-15-90k` one generator's host took up to a whole core, and it alone had under 99%.

**The 2 s broke twice, with no fault injected.** In `steady-21-200k`, the hosts took up to 0.5 and 0.7 cores from two servers, and inputs were answered over 3 s late. We think that their tunnels queued, but did not time them.
Followers took some of their shards, and the slow servers then took over others. That led to [a change](limping.md#a-slow-network-is-a-limp-too), `8b4a787`.

**The fleet has not shown that the change helps.** With it, `relayed-16-200k` paused a session for 4.0 s. That fleet was overloaded, at 12,500 sessions and 139 MB/s a server; workers on four servers stepped aside 28 times, and play was better once they had stopped.
In `faults-12-80k`, four workers stepped aside within 2 s of inheriting a frozen server's shards, and a session waited 1,955 ms. That fleet had been late for some seconds already, so in neither can we tell cause from effect.
In the other seven runs of that commit, one server stepped aside, once, and nothing was dropped then. No later commit has run on a fleet.

**Relays over AF_XDP** nearly doubled what a generator's VM carries. On five of them, for ten seconds each, 3,000 and 4,000 players a VM kept T1, and 5,000 had 92.8% on time. So 200,000 need about 50 such VMs and 24 servers, and we had 58 in all.

## A false alarm

One run reported 170,932 violations, among them sessions gone back to tick 0. Our script had no barrier between its steps, so the servers' VMs deleted
their data and founded the next run's cluster while the generators were still reading back. The report's own rows show the new cluster, of three servers
instead of five, from second 30. The checker was right, and the cluster was not at fault. That run is not among the reports, and nor are the three after it,
in which generators missed their start.
