# What a shard costs a pass

**The problem.** At `6870e8e3` [the replay](straight-path.md) took 600 to 900 ns an input, and a real bundled server about 2,150. Twice the capacity of `f130a716` needed about 1,400.

## Why a real worker cost more

A profile of six real servers, with 4,000 players each, had 1,780 ns an input.

- **The kernel took 19%, and the server's other threads 9%.** The replay has neither.
- **A full machine is slower.** One replay took 606 ns while the machine was fairly quiet, and 1,250 while all its cores were busy. The game's own step slowed as much as the rest, so we take the cause to be shared cores.
- **The replay had too few shards.** Its worker led 12. The lab gives a worker 32, and three servers at the default have 67 or more each. With passes of 1 ms, 32 cost 1.29 times as much as 4, and 67 cost 1.55 times.
  A pass's sessions push each shard's buffers out of the cache, and a shard had about twenty of them.
- **A worker sometimes timed every step,** for 3% of all samples, because it had lost its core in a sampled one. That is mended too.

## What each change gave

Each figure is a lockstep replay against the build before, on a busy EPYC (Zen 5). The worker leads 5,000 players in 32 shards: `record --shards 96 --sessions 15000 --mtu 1460 --warm-ms 13000`.
Ratios repeat within about 2%. Those marked * are from a switch in one build, which had all of that group.

| Change | Time | |
| --- | --- | --- |
| One buffer for all that goes to the disk, and one lock for a pass | 0.979, 0.961 | Kept |
| The next four, and the input's path compiled apart for short headers | 0.913, 0.928, 0.922 | Kept |
| * A batch sorted by shard, by counting | 0.969, 0.977, 0.961 | Kept. An earlier sort had lost 3%, when nothing made use of the order |
| * The shards of a peer's datagram fetched together | 0.968, 0.979, 0.951 | Kept |
| * Shards fetched ahead at the end of a pass | 0.980, 0.996, 0.961 | Kept |
| * Each shard's room for replies fetched ahead | 1.001, 0.989, 0.978 | Made needless by the next |
| One buffer for all replies of a pass; replies described straight to the cipher's lanes; no scratch vectors in a batch; sweeps that fetch in groups | 0.952, 0.949 | Kept. They were not timed apart |
| [Huge pages](huge-pages.md) | 0.924, 0.954 | Kept |
| Those, tallies taken 512 steps at a time, and a shard judged once for a run | 0.877, 0.937 | Kept. So the last two gave about 0.97, which is near the noise |
| A step code's escapes kept out of its word; frames read once; no call to compare blocks | 0.980, 0.977 | Kept |
| * Batches of 256 packets, not 1,024 | 1.026, 1.021 | |
| * Each shard's packets sorted by slot too | 1.041, 1.048 | Worse, though it spares the log's own sort. We do not know why |
| * A follower hands the disk its log as it arrives | 0.991 to 1.010, seven runs | No gain |
| * Sessions fetched so that they leave the cache first (`prefetchnta`) | 0.987 to 1.023, six runs | No gain |
| * No wide read of bytes that the coder has just written | 1.011, 0.991, 0.996 | No gain |
| The hot fields of shards and replicas side by side; packets and last inputs fetched ahead | 1.007, 1.004 | Reverted: "Try fewer cache lines for each shard and packet" |
| A log trimmed less often, and thinned in one loop | 1.015, 0.991, 0.987 | Reverted: "Trim a log less often, and thin it in one loop" |
| Everything compiled for this processor, the game too | 0.975, 0.996; 0.960 with 4 shards | Not worth a second copy of the path for AVX-512 |

Joins now follow the inputs of their batch, which is no more than a network may do. Apart from that, no change that was kept altered the hash of what the worker sends and writes.

**Replies in one buffer.** A shard keeps spans of the worker's buffers, and says in each pass which it still needs. So a stalled shard holds only the buffers in which it has packets.
A span names its buffer by a number that is never used again, so a mistake here is a panic, and never another player's uncommitted reply.

## Ceilings

These were found by skipping the work, which gives wrong results.

| Without | Time | Why it stays |
| --- | --- | --- |
| Checkpoints, on all three replicas | 0.947, 0.955, 0.956 | The tape has them half again as often as a long run does. Half as many would save 1.5%, and double the journal on the disk and the log to recover |
| Those, and a follower's reading of slots, its tallies and its backlog | 0.902, 0.922, 0.916 | So 4% more, part of which is a copy that any design needs. A follower would ack a log that it cannot apply, and keep every digest: 4 KB more for a session |
| Those, and its unpacking of logged states | 0.896, 0.914, 0.894 | 1% more |
| Thinning | 0.940, 0.965, 0.959 | The disk would take 34.6 bytes an input, not 26.0 |
| Copying and digesting four of a footprint's eight blocks | 0.965, 0.977, 0.964 | See below |

**Copy, digest and code in one pass: not built.** The copy must come before the step, and the digest after it. The code needs the digest's list of changed blocks, and is checked after its own writes.
Only that check could be merged, and it had 1.1% of the profile before it was inlined.

**A session's hot fields in fewer lines: not built.** They take five, and might take four. Fetching one line more for each input cost nothing that we could see: 1.000, 0.990, 0.995.

## Wrong guesses

- An instruction that has 1 or 2% of the samples is seldom worth that much. We cured three such waits, and each time the wait moved to the next load.
- We gave the replay an option to push 2 MB through the caches between passes, to stand for the kernel. It changed no ranking, and hardly the profile, since the machine's other work did that already. It is not kept.
- A real trial on the busy machine showed no gain at all for the first two rows (1,653 and 1,654 ns). Other work took 37% and 45% of its cores.

## Where it stands

| In the replay, against `6870e8e3` | Time | `6870e8e3`'s floors | Against 4 shards: before | Now |
| --- | --- | --- | --- | --- |
| The default tape, of a seed that nothing was tuned on | 0.763, 0.793, 0.775 | 1.83, 1.84, 1.83 | | |
| 4 shards a worker | 0.840, 0.817, 0.843 | 1.98, 1.85, 1.91 | | |
| 32 | 0.676, 0.731, 0.745 | 2.36, 2.17, 2.21 | 1.48, 1.31, 1.31 | 1.19, 1.18, 1.16 |
| 67 | 0.559, 0.665, 0.639 | 2.72, 2.46, 2.51 | 2.06, 1.63, 1.74 | 1.37, 1.33, 1.32 |

The floor gains from huge pages too. Against its own, this build took 1.94 floors on the default tape, in one run.

**A pass still costs more with 32 shards than with 4, so that aim is missed.** What is left is spread over a dozen functions: each shard has an entry, two appends, two acks and a commit point in each pass.
Only a log that shards share would end that, and [it would have to be split whenever one moves](passes.md#one-append-and-one-ack-for-each-peer-not-built).

Real servers ran on an idle 32-core EPYC VM (Zen 3, which has no AVX-512), in turn, by [this command](huge-pages.md), with 25,000 players on six. Each build had its own lab.
The later one also had that period's other changes: the mend of the timing, a cheaper generator, and heirs that do not wait for spare time. So the rows with the kill are not this work's alone.

| | `6870e8e3` | After |
| --- | --- | --- |
| Without the kill: CPU for an input, ns | 2,096, 1,991, 2,114 | 1,791, 1,720, 1,805 |
| With it: CPU for an input, ns | 2,009, 1,939, 2,015 | 1,779, 1,722, 1,760 |
| On time at the worst server, % | 98.2, 95.7, 79.0 | 99.4, 98.9, 98.9 |
| p99, ms | 16.8, 19.2, 81.9 | 10.6, 11.0, 10.4 |
| Bytes an input, without the kill: up, down, to followers, to disks | 30.2, 33.7, 26.7, 27.6 | 30.2, 33.7, 26.0, 25.9 |

**So a real server takes 0.86 of the CPU, and 1,400 ns is missed.** That load is over the limit of both builds on that machine: every run with the kill missed a promise of time, and so did one of each build's without it. None broke safety.
