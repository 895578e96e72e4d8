# Twice the players on a core: every idea, and what is left

**The problem.** A core should carry twice the bundled players of `f130a716`, 1.6 times as many on AF_XDP, and 1.4 times on sockets.
**All three are missed:** [the searches](../../reports/twice-the-players.md) found 1.41, 1.38 and 1.16, and profile-guided 1.70, 1.43 and 1.17. So is a worker at 1.6 times its floor, which takes 1.9.
Shorter searches of `97e7df25`, which has the world's features and no further change for speed, found 1.54, 1.27 and 1.12, and profile-guided 1.61, 1.40 and 1.17. So a ratio is good to about a tenth, and the profile is worth 1.04 to 1.21 bundled.
That build also [misses](#what-is-left) the goals for p99, admission and the heavy game's bytes.

## The ideas

A *time* is a worker's in the replay bench, against the build before.

| Idea | Outcome | Its number |
| --- | --- | --- |
| [A search that one probe cannot cap](capacity-search.md), and the replay bench | Built | One wrong probe lowers the answer by 10% at most |
| [Find the lost 13%](straight-path.md#where-the-13-went) | Found, but not bisected | It was in user space, and half of it in the loop over packets |
| [Open and seal four at a time](straight-path.md#what-each-change-gave) | Built | Time 0.94 |
| Two at a time, without AVX-512 | Not built | All our AVX-512 code together is worth 4%: 0.778 of `f130a716` without it, and 0.748 with it |
| One path with one exit, for overload, disk and other games too | Built | Time 0.96 |
| [Copy, digest and code in one pass](cost-of-a-shard.md#ceilings) | Not built | The part that can be merged has 1.1% of the profile |
| [Followers that leave inputs packed](packed-backlog.md) | Built | Time 0.96 |
| Followers that read nothing at all | Killed | 5% at most, and it cuts a check |
| [One append and one ack for each peer](passes.md#one-append-and-one-ack-for-each-peer-not-built) | Not built | Under 2% of the profile |
| [32 shards as cheap as 4](cost-of-a-shard.md) | **Missed** | 1.16 to 1.19 times, from 1.31 to 1.48 |
| [Acks that do not wait behind players](passes.md#replies-that-wait-for-less) | Built | A fifth off the median latency |
| [An heir that catches up in spare time](heirs.md) | Built: an even replay, which yields to the heir's own players | [8% more bundled sessions](#a-takeover-that-yields) than the even replay alone |
| [A lazy successor](passes.md#a-lazy-successor-not-kept) | Killed | No CPU saved, and 0.6 ms more at the median. Outside the quorum it would break T4 |
| [A dead server's players spread wider](heirs.md#how-evenly-the-load-lies) | Built: six heirs, not four | 7% fewer sessions on the busiest of twelve |
| [AF_XDP without steering](xdp.md#without-steering-rules) | Built, in servers and relays | The searches above had no steering rules |
| A restart with AF_XDP in under 2 s | Met | [0.25 to 0.47 s](../../reports/twice-the-players.md#a-restart-with-af_xdp) |
| [UDP segmentation](passes.md#runs-of-datagrams), for peers and bundles | Built | A bundled server takes 0.95 of the CPU |
| Cheaper relays | Killed | [Below](#relays) |
| The profile-guided build, trained on other traffic | Built | 1.21 times the bundled capacity |
| That with whole-program optimisation | Not kept | [Below](#more-from-the-compiler) |
| [A journal that writes less](thinned-journal.md) | Built | 26 bytes an input, not 34 |

## Where the time goes

These are nanoseconds an input, from one profile of each path at `ca49ee5b` with [batched look-ups](#relays): a plain build, on a shared EPYC VM (Zen 5), for three seconds once the takeover was over, near the limit.
Functions were dealt to stages by their names, so the kernel's rows are rough. The searches ran on a slower processor, so compare shares with them, and not times.

| Stage | Bundled: 36,000 on five workers | AF_XDP: 15,000 on six | Sockets: 7,500 on five | What bounds it |
| --- | --- | --- | --- | --- |
| The game's step | 163 | 173 | 172 | It is the game's |
| Checks, digest, code and reply | 198 | 271 | 284 | No line has over 5% of it |
| Sorting packets, and fetching sessions | 49 | 93 | 105 | 13 cache lines a session |
| All ciphers | 37 | 37 | 39 | 19 updates for each small packet |
| Copies | 48 | 145 | 120 | A state's footprint, the log, and each packet |
| The log: packing, following, thinning | 85 | 136 | 145 | Three replicas |
| Peers' messages, and the ends of passes | 37 | 114 | 141 | Fewer inputs share a pass on the direct paths |
| Bundles, frames and next hops | 33 | 298 | 81 | On AF_XDP, two look-ups and a frame that another core wrote |
| All else in the worker | 50 | 128 | 211 | |
| **User space** | **700** | **1,395** | **1,298** | **The leader's floor is about 360** |
| The kernel: receiving | 30 | 17 | 503 | |
| Sending, sleeping and the rest | 121 | 1,236 | 2,858 | One buffer for each reply, unless bundled |
| Delivery to the receiver, which loopback and veth charge to the sender | 39 | 903 | 1,308 | A real NIC would not |
| **The kernel** | **190** | **2,156** | **4,669** | |
| The server's other threads | 61 | 119 | 240 | The journal, the coordinator and the lab's reads |
| **In all** | **951** | **3,670** | **6,207** | |
| The roofline: that kernel, and the floor | 550 | 2,516 | 5,029 | It has no follower, journal or check |
| What the aim needs, scaled from the plain build's ratio | 670 | 3,165 | 5,143 | |

- **Sockets** would have 114 ns beyond the roofline for all that the floor leaves out. That is out of reach.
- **AF_XDP** needs 500 ns less, which is over a third of user space. The veth's delivery alone is more, so only a real NIC can say where it stands.
- **Bundled** needs 280 ns less, of which the profile gives about 160. No stage has the rest to give. The worker here was 64% busy, and yet the trial missed T1: [the takeover](heirs.md#the-debt) needs the remaining time.

## A takeover that yields

A takeover has two debts: the dead leader's steps, and the quarter of a second of inputs that each player brings. We let both wait while the heir's own queue is not empty, on top of the even pace.
One build had the switches (the commit "Try ways to let a takeover yield to an heir's own players"). Six servers had 36,000 bundled sessions, with `--lean 0.9`, in turn. Other work took 25 to 45% of their cores.

| | Bystanders on time, % | At the worst server, % | Pause, ms | Held |
| --- | --- | --- | --- | --- |
| As it is | 90.6, 98.7, 99.2 | 85.9, 98.0, 99.2 | 422, 350, 338 | 1 |
| Twice the bytes in a pass | 78.7, 96.0, 99.2 | 77.8, 95.7, 95.8 | 396, 355, 344 | 0 |
| That, and the replay at an eighth of its pace behind a queue | 86.4, 95.6, 96.8 | 84.9, 93.9, 96.2 | 521, 411, 479 | 0 |
| Those, and the players' inputs from the same budget, each counted thrice | 91.8, 99.5, 99.7 | 80.2, 97.4, 99.5 | 631, 438, 420 | 1 |

**Not kept.** The last row may be a little better, and it was the only one of eight to hold in an earlier, noisier round. But it held no more often here, its pause is about 90 ms longer, and it brings back a rule that drops packets.

**This is weak evidence.** We ran it on a VM of its own too, but that one's host kept the cores waiting for up to 28% as long as they ran. Of 36 trials, only three had punctual generators, all with 26,500 sessions:
the last row had 98.6% of bystanders on time, states logged twice as often 98.8%, and those states with both kinds of yielding 99.96% and a pause of 665 ms. So a gain of a tenth may be there, for a longer pause and more bytes.

We repeated it on an idle VM, on top of `97e7df25`, at 1.12 times each round's capacity: 25,886, 23,080 and 26,921 sessions, with `--lean 0.9`, in shuffled order. The generators were punctual.

| | Bystanders on time, % | At the worst server, % | Pause, ms | Held |
| --- | --- | --- | --- | --- |
| As it is | 98.48, 99.24, 85.41 | 98.64, 99.46, 87.29 | 336, 312, 393 | 1 |
| Both kinds of yielding | 99.98, 99.91, 99.16 | 99.97, 99.87, 98.43 | 442, 483, 569 | 2 |
| Those, and states logged twice as often | 98.91, 99.68, 97.20 | 97.84, 99.55, 94.61 | 520, 397, 534 | 1 |
| As if a takeover were free: five servers and no kill, at 1.25 times the capacity | | 99.80, 93.64, 99.92 | | 2 |

**So we were wrong to dismiss it: yielding was better in all three rounds.** It kept T4 each time, for a pause 106 to 176 ms longer.
More states did not help. A takeover that cost nothing would give about a quarter, or perhaps more, since we tried no higher load.

States twice as often took about 4 bytes more an input, and no input was to take more. To log only a state's changes would not pay for that: two thirds of Skyreach's state is a trail of the last second.

**A staircase then decided it: only the replay yields.** Each variant had twelve trials on an idle VM of family 25, on top of `001be376`, in shuffled order. Its load rose by 5% after a trial that held, and fell by 5% after one that did not.
Loads are in thousands of sessions on six servers, and the bold ones failed. The VM grew about 8% quicker meanwhile, so compare within a column.

| Bundled, `--lean 0.9` | Trials, in order | Mean of the last ten | Pauses that held, ms |
| --- | --- | --- | --- |
| As it was | **24.0**, **22.9**, 21.8, **22.9**, 21.8, **22.9**, 21.8, 22.9, 24.0, 25.2, **26.5**, **25.2** | 23.5 | 314 to 342 |
| The replay yields | **24.0**, 22.9, **24.0**, 22.9, 24.0, 25.2, **26.5**, 25.2, 26.5, **27.8**, **26.5**, 25.2 | 25.4 | 323 to 349 |
| The players' inputs yield too | **24.0**, **22.9**, 21.8, 22.9, 24.0, **25.2**, **24.0**, 22.9, 24.0, **25.2**, 24.0, 25.2 | 23.9 | 346 to 483 |

| Sockets | | | |
| --- | --- | --- | --- |
| As it was | 5.8, **6.1**, 5.8, **6.1**, 5.8, 6.1, **6.4**, 6.1, 6.4, **6.7**, 6.4, **6.7** | 6.2 | 296 to 311 |
| Both yield | **5.8**, 5.5, 5.8, 6.1, 6.4, **6.7**, **6.4**, 6.1, 6.4, **6.7**, 6.4, 6.7 | 6.4 | 313 to 360 |

So the replay's yielding gains 8% by itself, for a pause about 15 ms longer, and takes two lines. We had never tried it alone: the first table has it only with longer passes, which were the harm.
Holding back the players' inputs keeps bystanders on time, but the victims then miss T1 or T3, and it needs a timer. It stays out. At 18,285 and 20,160 bundled sessions, p99 was 6.7 to 7.9 ms with neither, and 6.5 to 7.6 with both.

## Relays

One relay on AF_XDP served 2,200 players of three servers. The four variants ran side by side, three times, changing cores each time, on the shared VM.

| | The relay's CPU an input, ns | Median latency, ms |
| --- | --- | --- |
| As it is | 2,988, 3,014, 3,118 | 2.9 |
| A batch's senders and next hops looked up together | 2,903, 3,059, 3,073 | 2.9 |
| Bundles that wait 3 ms, not 1 | 2,884, 2,937, 2,943 | 4.4 |
| Those, of 8,900 bytes | 2,650, 2,814, 2,938 | 6.1 |

**The last row is the most that any segmentation could give: 7%, for twice the latency.** A relay's cost is each player's own two frames.

The look-ups were a wrong guess. They had 3.9% of a worker's profile on AF_XDP, most of it one load that missed the cache, and we expected such misses to overlap in a tight loop.
They had 3.9% afterwards too. The commit "Look up each next hop and sender by itself again" reverts it.

## More from the compiler

Each was profile-guided from another tape, and replayed in lockstep on a Zen 3, three times.

| Beyond `cargo surefoot release` | Time |
| --- | --- |
| A profile of values, and not only counts | 0.978, 0.995, 1.011 |
| Fat LTO, and one codegen unit | 0.953, 0.984, 0.986 |
| Those two, for `x86-64-v3` | 0.949, 0.974, 0.974 |

That is 1 to 3% of a server, which no search resolves. Fat LTO compiles each program on one core, and a release is built twice. Not kept.

## What is left

[The report](../../reports/twice-the-players.md) has the runs of `97e7df25`.

| Goal | Where it stands | What to try next |
| --- | --- | --- |
| Twice the bundled players | 1.41 to 1.54; profile-guided, 1.61 to 1.70 | The takeover's room is the only large part left. The replay now yields, but [one crowded set of searches](../../reports/twice-the-players.md) showed no gain from that, and none at all on AF_XDP. Repeat them |
| 1.6 times on AF_XDP | 1.27 to 1.38; 1.40 to 1.43 | A real NIC, and generators on other machines |
| 1.4 times on sockets | 1.12 to 1.16; 1.17 | Nothing. An echo that lost one server of six would reach only 1.22 on the last VM |
| A worker at 1.6 floors | 1.9, not measured again | [No stage has that to give](straight-path.md) |
| p99 under 8 ms at 80% | 8.0, 9.1 and 12.1 ms, where `a8818434` had 6.7 | Run the two in turn by one method, to tell a regression from the costlier generators and the shorter trial |
| Admission lets in 90% | 68 to 105% in trials of 10 s, and over 90% in six of 13 s on another VM | See whether it is only slow to fill. Trace the three failures of T2 |
| No more bytes | The heavy game sends its followers 0.9 to 1.9% more | One append for each peer, since that game has about one input to a header |
| p99 with `saved = "disk"` | No worse, alone on a VM | Nothing |
