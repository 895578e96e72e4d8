# What "saved" means

**The problem.** A client may see a state only once it is safe. Safe in the memory of two servers, or synced to the disks of two? Both are built, as
`node.saved`. Both write the same log to the same disks; they differ in whether a reply waits for that. The rule, set beforehand: the disk is the
default if it holds T1 and costs under 10% of capacity.

**Measured** on 32 vCPUs, 6 servers of one worker, all on one virtual disk (ext4). Each pair ran side by side, on 16 cores each.

| | `memory` | `disk` | |
| --- | --- | --- | --- |
| `capacity --servers 6`, at `ba197ad`, on a busy host | 3,300 | 2,700 | -18% |
| The same at `da91928` | 4,462 | 3,281 | -26% |
| `kill.toml`, 3,346 sessions, at `fc2f4b5`: on time | 99.996% | 99.868% | |
| p99 and p99.9 | 7.0, 11.5 ms | 11.6, 24.3 ms | |
| CPU for an input | 9.8 us | 11.2 us | +14% |

`cargo xtask trials saved` runs the last pair three times. We had time for one. At 3,000 sessions under faults the disk held T1 in 3 trials of 11, and three of
the misses were the generator's ([all runs](../../reports/faults-and-abuse.md#faults)). Six servers that sync to one shared virtual disk are a hard case; a drive each may do better, and we have not measured that.

**Chosen: `memory`.** The disk holds T1 at a lower load, but it costs about twice the limit or more.

**What each survives.** In no case is there a silent rollback: a shard that cannot prove itself complete stalls ([takeover.md](takeover.md)).

| Event | `memory` | `disk` |
| --- | --- | --- |
| One machine lost, memory and disk; again once shards are protected | Nothing lost | Nothing lost |
| Any machines frozen or cut off, which then return | Nothing lost | Nothing lost |
| An orderly stop and start of all | Nothing lost | Nothing lost |
| A shard's owner and a follower crash together, and keep their disks | Stalls until an operator accepts the loss | Resumes when they return; nothing lost |
| All crash or lose power, and keep their disks | Stalls likewise. The disks trail by 100 ms and a sync, so about that much is lost | Resumes; nothing lost |
| That, and one disk is destroyed | As above | Some shards stall until an operator decides |
| One disk stalls | Nobody waits (worst pause 38 ms) | Its players wait while its shards move (597 ms) |

Choose `disk` if all your servers can lose power together and nobody will be there to accept the loss.

## Again, with the smaller log

The [smaller log](smaller-log.md) writes 60% less. 14 s of `steady.toml`, `--bundled --servers 4 --sessions 4000 --shards 8`, in turn, with seeds 1 and 2,
on a busy shared host with one virtual disk:

| | `memory` | `disk` | |
| --- | --- | --- | --- |
| On time, % | 99.30, 99.84 | 92.90, 98.78 | |
| p50, ms | 3.1, 2.9 | 8.8, 7.8 | |
| CPU for an input, µs | 4.0, 3.9 | 5.4, 5.6 | +40% |
| Bytes an input to the disks | 21, 22 | 36, 35 | Each sync is padded to 4 KB |

**Still `memory`.** The disk missed T1 in both runs, and its cost is far over the limit. That cost is the syncs, which are as many as before, and not the
bytes. We ran no capacity search, and at this light load fixed costs weigh more than they would near capacity.
