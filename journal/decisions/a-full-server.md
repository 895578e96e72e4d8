# A server that holds 50,000

## The problem

Eight servers of six workers were offered 400,000 bundled players, and collapsed at about 42,000 each, before any fault. The worst pause grew by a second every second, to 71 s. Live servers were deposed 311 times.

A fleet's report now says [where each server's lateness came from](../../docs/test/fleet.md#running-a-plan). It said that the workers were kept from running for a quarter of their time, though the hosts took almost nothing, and the machines had a core or more idle.

## Three causes

We reproduced it on four servers, with the same load on each.

| Cause | How we found it | Cure |
| --- | --- | --- |
| **A pass had no bound.** Its batch was sized by the packets in the last datagrams, and a packet may hold 235 inputs. Heartbeats leave only at the end of a pass | Single passes took a third of a second and more | A pass takes at most 24 KiB from players and 256 KiB from peers, and keeps the rest for the next. Depositions fell from 130 to none, and the collapse went on |
| **Workers queued for the kernel's lock on memory mappings.** A follower made a fresh buffer for each backlog of a shard with over 1,000 sessions. It was over 128 KiB, so each was a mapping of its own | Slow passes were all in the peers' part, and used a third of their time as CPU. Samples of the workers' kernel stacks found up to 30% in `mmap` and `munmap` | Each worker keeps one buffer |
| **Dropping a stale queue made more work.** That rule dated from when every packet repeated all unconfirmed inputs. Now a drop leaves a gap, and everything behind it is useless until the client has heard. A few of 50,000 players were unlucky ten times in a row | With the first two mended, steady play still had pauses of 500 to 1,200 ms | The queue is four times as long, and is dropped after a second, not 100 ms. Clients that wait send fewer packets, which drains it |

No test on one machine had shown the second. It needs shards of over 1,000 sessions and several workers in one process, and the count of instructions does not see the kernel.

## What each step gave

Each row is one run, with a machine really destroyed. [The report](../../reports/twenty-servers.md) has the rest.

| Build | 400,000 on 8: worst pause, and inputs dropped at the crash | 1,000,000 on 20 |
| --- | --- | --- |
| Before | 71 s, 48 million | 55 s, at an older commit |
| The first two cures | 3.5 s, 49,646 | 4.8 s, 257,817 |
| All three | 2.5 s, 809 | |
| And 12 shards for each worker, not 6 or 10 | 1.9 s, 437 | 1.9 s, none |

A worker has four neighbours. With six shards, two of them inherit twice as much as the others, and one server ended with 67,000 players. So the count of shards for each worker should be a multiple of four.

## Wrong guesses

- **The virtual network.** Its one thread was nearly full in the first run, at 90,000 datagrams a second. Fewer generator threads make larger bundles, and did help, so we kept that. But they only kept the load below the point at which the real causes began.
- **A longer gather,** of 2,500 µs, changed nothing.
- **The stale queue, too early.** We first turned the dropping off while the lock was still the bottleneck, saw no gain, and nearly dismissed it.
- **The hosts.** One run lost 2.9 cores to its host, and we blamed the stalls on that until the next had the same stalls and no such loss.

## What is left

The inputs are applied, but most are late: 22 to 40% are on time. The workers keep up only by slowing their players down, so this load needs more cores or a cheaper input.
A pause of 1.9 s is too near the limit to rely on, and eight servers still drop a few hundred inputs at the crash.
