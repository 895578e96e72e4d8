# How long a loop naps

**Each loop now passes as often as its idle time pays for.** The rule is `crates/net/src/pacer.rs`, and workers, relays and the lab's generators share it.

## The problem

A worker napped for 500 µs after each pass, and a bundle left once a millisecond, however idle the core was. An input crosses five such loops: the generator, the owner, a follower, the owner and the generator again.
It waits half a period at each, which was most of the typical input on one machine, and [4.1 ms of the mean on a fleet](where-the-time-goes.md).
Shorter fixed naps were no cure. [On a fleet](fleet-profile.md) they lost in the tunnel what they saved, and tests run dozens of clusters on the same cores.

The aim was, at half of capacity, a median of 0.5 and a p99 of 0.7 of those of `5205a21d`, on sockets and bundled, with no loss of capacity.

## The rule

A *turn* is a pass and a nap. The period is what the turns of the last 200 ms cost on average, and the nap is never longer than it used to be.

| Part of a turn's cost, or bound on the period | Why |
| --- | --- |
| 1.12 times its CPU time | More players, or dearer datagrams, lengthen the period by themselves. About a seventh of the core stays idle |
| The time in which it neither ran nor meant to sleep, and six times whatever of that exceeds 60 µs | A rival, a host or a quota that takes the core brings the long naps back. Waking from idle alone does not |
| At least half of the round trip to the peers | Naps that are short beside the flights gain little. It also makes a relay batch when its servers are loaded |
| At least 150 µs | Otherwise a few players would take a whole core |
| The longest, if the worker is not calm, or has two thirds of its limit | Admission then measures what it always has |

Nothing spins. A loop that found nothing still sleeps until a datagram comes. `gather_us` and `--bundle-wait-us` now default to 0, and any other value gives the old behaviour.

| Other options | Why not |
| --- | --- |
| Wake for each datagram of a peer | A prototype took the median from 4.1 to 2.2 ms. But acks then leave apart from appends, which doubles the peers' datagrams, and a round needs up to nine wakings in place of one. We did not build it again |
| Nap for a multiple of a pass's fixed cost | It would spend a steady share of idle time. But that cost cannot be read off: much of it is the log's entries, of which each shard makes one in a pass |
| Find that cost by varying the period | Exact, but it needs seconds, and logins do not wait |
| Time a reply by the kernel's stamp in the generator | It would take a nap off every figure, and change what the lab measures |

## What it gave

These ran on an idle VM of 32 cores (AMD family 25), sockets and bundled side by side: `trial testing/lab/src/capacity.toml --servers 6 --admit everyone --replay predicted`, with its kill, and `--bundled --lean 0.9` for the second. Each build had its own lab.
One search gave `5205a21d` a capacity of 5,987 on sockets and 25,000 bundled, and these had half of that. Each cell has the median and p99 in ms, and the servers' µs for an input.

| Weights of CPU time and of lost time; round trips in a period | Sockets | Bundled |
| --- | --- | --- |
| `5205a21d`, three runs | 2.54 to 2.61; 4.06 to 4.25; 10.4 | 3.25 to 3.26; 5.28 to 5.34; 2.4 |
| This build with the old pace, one run | 2.38; 3.89; 10.8 | 3.15; 5.25; 2.5 |
| 1.4 and 3; a third. Three runs | 1.85 to 1.93; 3.25 to 3.36; 12.3 | 1.69 to 1.89; 3.33 to 3.63; 2.9 |
| 1.25 and 3, one run | 1.65; 2.94; 13.1 | 1.64; 3.38; 3.1 |
| 1.2 and 1.5, one run | 1.37; 2.70; 14.2 | 1.51; 3.52; 3.4 |
| `5205a21d` again, on another VM of that kind, three runs | 2.33 to 2.53; 3.68 to 4.16; 9.5 to 10.4 | 2.98 to 3.31; 5.02 to 6.37; 2.2 to 2.5 |
| **The rule above** (`ff4fb5b0` and later), in turn with those | **1.09 to 1.14; 2.10 to 2.73;** 14.2 | **1.33 to 1.40; 2.51 to 2.70;** 3.4 |

The first weights missed the aim. With the last, the three pairs' medians are 0.45, 0.47 and 0.46 of the old on sockets, and 0.42, 0.45 and 0.46 bundled. Their p99s are 0.50, 0.57 and **0.71,** and 0.39, 0.51 and 0.52.
That build also has a cheaper input and smaller packets, and its generators hurry too. The price is about half as much CPU again at this load. Its capacity was not held against its own at the old pace.

At 1.05 times that capacity, with the first weights, the worst server had 96.3, 94.6 and 98.5% on time on sockets, against 95.8, 97.6 and 98.2% with the old pace. Bundled it had 92.6, 99.1 and 99.1%, against 99.5, 99.4 and 98.9%.
An input cost 2 to 5% more there. The generators were still hurrying, and sent more bundles, so the bound became half of a round trip.

On a fleet the rule stays near the old pace, as it is meant to. One run of 54,000 players on seven servers, with the first weights, had a median of 6.75 ms, where [the larger fleet before](where-the-time-goes.md) had 8.5. The machines and the load differed.
The generator's three stages had medians of 0.41, 0.16 and 0.24 ms, for 0.53, 0.34 and 0.46. The owner's were about as before.

## Haste is no load

A worker tells the node that a pass took less than it did: by the time that did not go on players' packets, up to 60 µs, times the share of passes that long naps would have spared.
With a cap of 100 µs, and the first weights, three servers on family 26 reported this. One run each.

| Players | CPU, %: long naps, and the rule | `busy_percent`: long naps, and the rule | Median, ms |
| --- | --- | --- | --- |
| 300, bundled | 16, 36 | 10, 10 | 2.4, 0.5 |
| 3,000, bundled | 22, 45 | 18, 20 | 2.1, 0.8 |
| 6,000, bundled | 29, 46 | 25, 23 | 2.5, 1.1 |
| 1,000, on sockets | 35, 43 | **32, 23** | 3.6, 2.1 |

The last row errs on the unsafe side. Our reading is that with few inputs for each shard, an entry is a cost of the input and not of the pass. So the cap became 60 µs, and since the discount is only an estimate, a worker near its limit does not hurry at all.
Whether admission lets in as many as before is not shown. On a crowded host it took 663 to 1,090 players with the rule, and 495 to 729 with the old pace, in three runs each.

The lab's `throttle` measures a server's need before it cuts it. Haste would have passed for need, and made every such trial easier, so those trials keep the old pace. One test throttles the default pace too, but judges only safety.

## The kernel's stamps

Sockets had become 2 to 7% dearer since `5205a21d`, and we suspected [the trace's](where-the-time-goes.md) stamp on each datagram. In one profile of each build, with 400 players a worker, the stamps had about 1.5% of a worker's samples.
A third of that is paid for every packet on the machine, once any socket asks for stamps. They are now on only for two minutes after somebody has read the trace, and `capacity` does not trace.
The stamps explain only the low end of that range. The two profiles' totals differed by 7% in the other direction, so they cannot show the rest.

## Generators

[A lean player's](lean-players.md) steps are about a third of a generator's work, and were made between an input's moment and its sending. They are now made after the sending, while 16 are still left.
So a burst leaves sooner, and a generator that has stalled for up to 160 ms catches up without a step. It also reads its socket both before and after it sends.
**That moves work, and saves none.** The profile is as flat as it was, and at light load a generator now takes more CPU, since it hurries too.

## Wrong guesses

- **That half of capacity is a third of a core.** It is about half, and more after a kill, so the first rule, which kept 30% idle, hardly hurried there.
- **That a pass has a small fixed cost.** It is about 45 µs on family 26, with 32 shards and only two peers. That cost, and not the rule, now sets the period.
