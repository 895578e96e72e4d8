# What the feed costs

**The problem.** A subscriber and a scraper may take no more than 5% of capacity, and one that never reads must cost nothing. Each frame
asks every shard's owner who is in the region, and the answers come back through the HTTP threads, which in the lab share the workers' cores.

**How it was measured.** `surefoot up --bots 3000 --set cluster.shards=128` on 12 cores of a busy machine, in the dev profile. One
subscriber at a time, for 2.5 s, in three rounds. The figures are microseconds of CPU for each input. The workers' come from
`surefoot_worker_cpu_seconds_total`, and the other threads' are the rest of what `/proc` gives for the four servers.

| Subscriber | Workers, before | Other threads, before | Workers, after | Other threads, after |
| --- | --- | --- | --- | --- |
| None | 7.70, 7.53, 6.66 | 0.14, 0.13, 0.12 | 7.27, 6.99, 6.80 | 0.16, 0.16, 0.17 |
| A 200 m square at 10 Hz | 7.53, 7.35, 7.15 | 0.47, 0.37, 0.34 | 7.17, 7.18, 7.09 | 0.25, 0.29, 0.27 |
| Everyone at 100 Hz | 7.46, 7.45, 7.61 | 3.94, 3.97, 3.92 | 7.63, 7.73, 6.90 | 1.42, 1.47, 1.32 |
| Everyone's states at 100 Hz, never read | 7.11, 6.92, 7.12 | 0.14, 0.12, 0.14 | 6.99, 7.15, 6.73 | 0.18, 0.17, 0.15 |

In every window all 300,000 inputs a second were applied, and at least 99.98% of replies were held for under 5 ms.

**A wrong guess.** We expected the cost in the workers, which look at every player. It is lost in their noise. It was in the other threads, at
3.8 µs a sighting: each owner sent the player's whole 1,200 bytes, from which the subscriber's server took a position and threw the rest away.

**Changed.** Unless states are asked for, owners now send only an ID, a tick and a position (`Request::Glance`). A sighting costs 1.2 µs.
A subscriber that never reads costs nothing once its socket is full, because a frame is made only when there is room for it.

**Whole trials.** Six seconds of steady play with `surefoot-lab trial --sessions 4000`, on four pinned servers, after the change.
With `--observers` a frame held 1,600 players.

| | Servers' CPU, s | On time | p99, ms |
| --- | --- | --- | --- |
| Without | 14.8, 15.8, 15.8 | 99.88%, 99.85%, 99.999% | 6.7, 7.1, 6.6 |
| `--observers` | 16.3, 16.1, 15.3 | 99.95%, 99.99%, 99.95% | 8.3, 8.1, 6.6 |

That is about 3% more CPU, which is less than the spread between runs. Three pairs at 5,000 sessions, before the change, told us nothing:
the machine grew busier from run to run, from 99.99% on time to 2%, and the observed run came second, and was worse, in each pair.
None of this is a run of `capacity --observers`, which needs a quiet machine.

## On a quiet machine

`capacity --observers` then came out about 11% lower: 775, 728 and 775 a core against 900 and 800. A profile by thread, on a Xeon VM with 5,000 players in a frame, showed why.
The cost is not spread. The subscriber's server spends 5 ms on each frame, in one burst, on the core of a worker, and T1 is judged at the worst server.

| Attack | The HTTP threads of the subscriber's server, ms of CPU in 3 s | |
| --- | --- | --- |
| Before | 135, 146, 148 | |
| Write a frame in pieces, reuse its memory, and yield between pieces (`d6afbbd`) | 148, 168, 141 | We blamed page faults on a large buffer. Wrong: no less CPU. Kept for the yields, whose gain we did not measure alone |
| Write the plain sightings by hand (`236428b`) | 129, 101, 115 | serde made some 30 small writes for each. The rest is HTTP, TCP and switching threads |

The other servers spend about 25. With the pieces and [shedding](shedding.md), but before the last row, searches gave 1,000, 855 and 1,000 a core against 950, 1,000 and 1,100.
The medians are equal and the means are 6% apart, which is about the precision of a search. A server that has a core to spare for its HTTP threads should not notice at all.
