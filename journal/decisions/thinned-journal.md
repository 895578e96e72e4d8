# A journal that writes less

**The problem.** The three replicas wrote 35 bytes for an input. Of each copy's 10 bytes of log, 3.9 are the input, 4 the digest and 1.6 the periodic states.

| Option | Saves | |
| --- | --- | --- |
| One follower writes nothing | 33% | A salvage from that disk alone would lose more |
| No periodic states on the disk | 14% | A recovery would replay 25 s of steps, not 5 |
| A compressor | | [Measured before](smaller-log.md): none pays |
| **No digests but each session's last in a write** | 26% | Built |

A follower needs digests in every entry, since any may be its last. A disk takes 50 ms of a shard's log atomically, so a batch whose sessions all step again in that write loses its digests.
A recovery gives them back as zeros, so that offsets stay the same on every replica. It then forgets the log up to the last such batch, because a peer's log could end at any entry that it is sent. A peer that is further behind gets a snapshot.
The writes are as frequent as before and hold every input, so a salvage loses no more. A seal's batch is not thinned, nor is anything with `saved = "disk"`.

| Bytes an input | `f130a716` | Thinned |
| --- | --- | --- |
| [The replay](straight-path.md): Skyreach; Puck; heavy | 31.5; 16.2; 374 | 23.3; 8.1; 365 |
| Real servers, 4,000 bundled players through a kill, three runs in turn | 34.9, 34.0, 33.8 | 25.9, 26.1, 26.6 |

**It costs about 2% of a worker's time** (1.039 and 1.003), to read each batch's slots once more. The replay leaves out the checksums and the kernel's writes, which shrink.
