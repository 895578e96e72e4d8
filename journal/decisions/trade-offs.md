# Trade-offs that were built both ways

`cargo xtask trials trade-offs --capacity 6000` runs these. Ours were on `69f1bad`, on 12 cores of a Xeon VM whose other cores were
partly busy: 6 servers of one worker, 4,500 direct sessions, uneven traffic, a kill after 10 s. The sides took turns, with seeds 1 to 3.
Each cell gives all three runs. No run broke a safety promise or dropped an input across its fault.

| | CPU for an input, µs | p50, ms | p99, ms | p99.9, ms | Bytes down | Replication | Pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **As shipped** | 6.1, 5.8, 6.0 | 2.7, 2.5, 2.6 | 5.1, 4.4, 4.8 | 14, 6, 11 | 61 | 42 | 307, 304, 307 |
| Followers replay | 6.5, 6.5, 6.4 | 3.0, 2.9, 2.9 | 5.7, 5.5, 5.1 | 12, 7, 7 | 61 | 28 | 301, 308, 300 |
| Whole states | 6.4, 6.5, 6.1 | 2.9, 2.9, 2.6 | 5.8, 5.2, 5.1 | 10, 7, 26 | 1,200 | 41 | 307, 310, 295 |
| Gather for 50 µs | 9.2, 9.0, 8.8 | 1.3, 1.2, 1.2 | 4.4, 2.2, 2.1 | 18, 16, 5 | 61 | 62 | 305, 298, 304 |
| Gather for 1,000 µs | 5.3, 5.7, 5.4 | 3.9, 4.3, 3.9 | 6.8, **221**, 7.0 | 9, **309**, 8 | 61 | 37 | 311, 311, 307 |
| Gather for 2,000 µs | 5.4, 5.1, 5.2 | 6.0, 5.8, 5.9 | 9.8, 9.5, 9.6 | 11, 11, 12 | 61 | 34 | 315, 310, 314 |
| One follower | 6.1, 5.6, 5.5 | 3.1, 2.7, 2.8 | 5.7, 4.7, 5.3 | 159, 158, 152 | 61 | 23 | 307, 306, 311 |

The run in bold missed T1; 2.3% of its inputs left the generator late.

**Snapshots against replay.** Snapshots save 0.5 µs an input: 8% here, and [22% when bundled](speed.md). They cost 14 bytes an input between servers
and some memory. We expected them to lengthen a failover, and they do not, since the heir steps while it waits out the suspicion. Snapshots are the
default. `node.follow = "replay"` stayed, for fleets that are short of network rather than CPU, until [states became cheaper](snapshot-interval.md).

**One follower against two.** One saves about 4% of the CPU and half of the replication. But then a follower's failure is everybody's:

| Sessions that paused over 100 ms, of those whose owner was hit | Kill | Freeze | p99.9 with a freeze, ms |
| --- | --- | --- | --- |
| Two followers | 768 of 768, 765 of 765, 772 of 772 | 791 of 791, 780 of 780, 778 of 778 | 13, 19, 12 |
| One follower | 1,534 of 775, 1,522 of 761, 1,500 of 771 | 1,525 of 771, 1,522 of 770, 1,512 of 759 | 133, 135, 135 |

Twice as many are disturbed, and T4 fails in all six runs. Two is the default.

**Deltas against whole states.** We expected whole states to cost much more CPU. On loopback they cost 6%, because the kernel's cost is for each packet and
not each byte. The case for deltas is the network: for 50,000 sessions, 48 Gbit/s of payload against 2.4.

**How long to gather.** An input waits three times: at its owner, at a follower, and for the ack. So the median is about three gathers and a millisecond.
A longer nap saves CPU at this load, but near capacity the work itself makes the batches large. 500 µs is the default, as the knee of the curve.

Receiving and simulating on separate cores is in [one-core-or-two.md](one-core-or-two.md).
