# What ends a capacity search

**The problem.** Trimming instructions had [gained little](three-stages.md), and `full-server` had not run at size since [the takeover was rescheduled](cheaper-takeover.md). So we first asked which verdict fails just above each limit.

All runs are on VMs of 32 EPYC cores (family 25, which has no AVX-512). Of the four VMs, two had a crowded host for their first minutes, and the last throughout. *Stolen* is the time for which the host kept the cores waiting.

## Only the second of the kill fails

These are single trials of `capacity.toml` at `c917e6fb`, with twelve servers on memif. The server dies at 6 s.

| Sessions | On time in the seconds 4, 5, **6**, 7 and 8, % | The busiest heir's players | The busiest worker afterwards, % | Fails |
| --- | --- | --- | --- | --- |
| 50,000 | 100, 100, **100**, 100, 100 | 4,852 | 71 to 82 | |
| 56,000 | 100, 100, **94.4**, 100, 99.9 | 5,425 | 78 to 91 | T4, and T1 at an heir |
| 62,000 | 98.7, 95.1, **58.1**, 86.7, 99.9 | 6,245 | 89 to 95 | Those, T1 overall and T2 |

The generators sent at most 0.35% of the inputs late. So the takeover ends the search, at about 55,000, and steady play would end it at about 62,000. **A free takeover would give 5,200 a core, and not 6,000.**
On sockets and bundled, with four servers, T4 fails first too, and on sockets T2 with it.

A build with stopwatches printed each worker's passes in steps of 40 ms. At 57,000, an heir grew from 4,700 players to 5,650:

| From the kill | Players' packets, % of the core | Ends of passes, with the replay | Sending | All work |
| --- | --- | --- | --- | --- |
| Before | 44 | 7 | 9 | 66 |
| 80 to 280 ms: the replay | 39 to 55 | 25 to 48 | 8 | 93 to 100 |
| 280 to 600 ms: the shards open | 61 to 70 | 8 to 11 | 10 to 14 | 89 to 100 |
| Afterwards | 48 to 60 | 7 to 9 | 8 to 10 | 69 to 90 |

The replay ends in time. What hurts is the kept inputs, which come just when the inherited players have taken most of the spare time. To wait adds to them nearly as fast as the spare time works them off.
The same work also took from 48 to 60% in neighbouring steps. We take that for the other thread of the core, and it is as large as the spare time.

## A full server's pause was its replay

Each heir of `full-server` gets 4,167 players, or a million steps. Those took 80% of its core until about 450 ms, and the kept inputs another 120 ms. With nothing in its way the pause was 677 ms, so **no order of that work could meet 600.**

So a leader now logs states twice as often while one heir's share would outlast the 175 ms before a claim: from 2,100 of Skyreach's players for each heir's server (`worker/replay_debt.rs`).
That costs those leaders 3.3 bytes an input. A worker with six heirs never gets there, and nor does one with three heirs and under 6,300 players.

| `full-server` | Pause, ms | Dropped inputs | |
| --- | --- | --- | --- |
| `c917e6fb`, whole | 776 | 495 | 49 s stolen |
| Cut to 22 s, with the replays first | 677 | 0 | |
| That, with twice the states | 622, 549 | 0, 0 | These four had 200 s stolen in all |
| The same build with the usual states | 1,183 | 4,330 | The generators were late throughout |
| **Twice the states alone** | 505 | 0 | Late generators broke T1 |

## Designs for the heirs' own players

Each figure is the bystanders' share on time, which T4 wants at 99%, in one trial of 58,000 on memif. Trials with late generators are left out: over 1% of inputs sent late, which came with stolen time. The switches are in the commit "Try switches for the order and the pace of a takeover's work".

| Design | Bystanders on time, % | Pause, ms | |
| --- | --- | --- | --- |
| As it was | 96.93, 97.96 | 423, 415 | |
| No shard opens behind a queue or another's replay; two lanes | 97.88, 97.91 | 469, 438 | No gain, and the pause on four servers rose to between 470 and 550 ms. Undone |
| Twice the states for everybody | 97.26 | 469 | The replay was not the trouble |
| Shorter stretches of replay | 98.36 | 492 | |
| 2,048 frames in a pass, not 1,024 | 98.18, 97.46, 99.00, 98.62 | 392 to 538 | Worth about 1% of capacity, and too long a pass for AF_XDP. Not kept |
| That, and players told of their new owner a few in each pass | 96.92, 98.65, 98.19 | 397 to 496 | Their probes bring them back within 50 ms anyway |
| `node.neighbours = 8`; the last two with the longer passes | 99.66, 98.98, 99.29, 99.59 | 347 to 441 | The only clear gain, of about 4%. It costs more datagrams, which [fleets can least afford](fleet-profile.md), so the default stays |

## Where the time goes

These are nanoseconds an input, from one profile of one server's core each, after the kill. Functions were dealt to stages by their names, and the smallest are in the last row.
The second core was fuller, and so probably was its other thread: the game's step, which did not change, took 30% longer. So compare shares, and not times.

| Stage | `c917e6fb`: 4,200 players, 70% busy | Two lanes, longer passes: 5,000 players, 89% busy |
| --- | --- | --- |
| The game's step | 221 | 287 |
| Checks, digest, code and reply | 236 | 353 |
| Sorting and fetching sessions | 94 | 139 |
| `memmove` | 79 | 95 |
| **Opening an input, and sealing its reply** | **121** | **39** |
| Frames | 118 | 134 |
| The log, peers' messages, sweeps and the ends of passes | 166 | 166 |
| The kernel, other threads and all else | 630 | 569 |
| **The server** | **1,665** | **1,782** |
| The limit: the leader's floor, by its ratio to the game's step | 420 | 545 |

**Two lanes.** Packets went through the ciphers four at a time only with AVX-512, and otherwise one at a time, each round waiting for the last. The last profiles were from processors that have it, and the searches from ones that have not.
With VAES alone they now go two at a time, in batches. The ciphers fell from 7.3% of the server to 2.2%, and some of that has moved to the sorting, where packets are now copied. At 58,000, a server's whole cost fell from 2.01 to 1.97 µs in the one pair of trials with no stolen time.

The sessions were on huge pages already. An heir at 6,000 a core has 7,000 players, and so 1,200 ns for each input if a takeover is to fit beside them. **That is a quarter less than today, and no stage has it.**

## Sockets

A worker stops [hurrying](naps.md) at two thirds of its limit of sessions. A search admits everyone, so there was no limit, and workers hurried until they were late. They now also stop at 56% busy.
Three builds ran side by side on ten cores each, changing places each time. The two new ones had the rule for opening that was later undone.

| On time, %; bystanders; µs an input | `5205a21d` | Hurrying at any load | Not when busy |
| --- | --- | --- | --- |
| Sockets, 4,000 | 99.52; 98.67; 7.96 | 99.68; 99.23; 8.35 | 99.59; 98.89; 8.25 |
| 4,300 | 98.98; 98.39; 7.66 | 99.27; 98.47; 7.84 | 99.50; 98.75; 7.81 |
| 4,600 | 95.79; 90.56; 7.38 | 97.46; 93.96; 7.61 | 98.57; 96.98; 7.64 |
| Bundled, 16,500 | 98.73; 95.19; 1.78 | 99.64; 98.50; 1.80 | 99.91; 99.65; 1.74 |
| 18,000 | 94.40; 77.60; 1.70 | 98.82; 95.12; 1.71 | 97.61; 90.17; 1.70 |
| 19,500 | 92.63; 77.46; 1.69 | 95.07; 79.83; 1.68 | 95.84; 82.99; 1.67 |

The rule was better in four rows of six, which is no proof. **But on one host at one moment, neither new build was worse than `5205a21d` at any load.** An input on sockets does cost 2 to 4% more.
The searches that found 0.91 ran each build beside two others of its own kind, whose generators and workers hurried on the other threads of its cores. That may be the loss, but we have not shown it.

## The last runs

These have all that was kept. **The host kept the cores waiting for 8 to 15% as long as they ran,** so the generators were late, and no figure here is a capacity.

| `cargo xtask trials full-server` | 1 | 2 | 3 | 4 | Goal |
| --- | --- | --- | --- | --- | --- |
| On time, % | **92.1** | **83.9** | **98.5** | **95.8** | 99.9 |
| Sent late by the generators, % | 12.8 | 24.3 | 2.8 | 7.3 | |
| Pause, ms | 428 | 418 | **643** | 430 | under 600 |
| Dropped inputs; corrections | 0; 0 | 0; 0 | **133; 22** | 0; 0 | 0; 0 |
| Stolen, s | 350 | 441 | 267 | 257 | |

**None passed, so five of five is not shown.** We have not traced the third kill. Its inputs were dropped in a pause far inside the 2 s of T3, as at `c917e6fb`, and a stall of a generator is only our guess.

One search of each kind ran there too, with 250 to 410 s stolen. Those with four servers ran side by side, with four generators each, and each build had its own lab.

| Sessions a core | `5205a21d` | This build |
| --- | --- | --- |
| memif, twelve servers | | 3,499 |
| Bundled | 2,345 | 2,535 |
| Sockets | 602 | Cut off after 200 s. It had failed at 502 and 660, and later held 660 |

AF_XDP, DPDK, the profile-guided build and the other games were not timed again. The searches still have to be repeated on a quiet host.

## Wrong guesses

- **That a better schedule would free the heirs.** Four were tried, and none moved T4 by more than the trials' spread.
- **That the ciphers were cheap.** They were, on the machines that we profiled.
