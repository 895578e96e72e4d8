# A worker pays only for its own shards and peers

## The problem, and how we knew

At `f130a716`, with no player at all, each of four workers took 35% of a core at 4,096 shards. One that held nothing took 9.5% and sent 491 KB/s in a fleet of 644.
Every tick visited every shard, every pass every link, and every round of gossip told all that was known of every worker. So the number of shards was a trap both ways.

## Shards

| Option | Why not, or why |
| --- | --- |
| List the shards that a worker holds | Helps a large fleet only. Four workers hold three quarters of all shards each |
| Visit quiet shards every 100 ms | By the old cost of a visit, over 2% of a core for 3,072 shards, and each failover up to 100 ms later. Not built |
| **Dormant shards, woken by events** | Chosen |

A shard with no player, nothing in flight and a settled replica set lies dormant. `Shards` hands a shard out for change only by waking it, so no caller can forget to.
What its timers did meanwhile is done once for each distinct replica set: the heartbeats, and the checks between followers. A peer that fails, a new member, a new run of the store or a stop wakes them all, which costs what every tick used to.
Checkpoints and the checks of the store have an alarm. A missed wake can only delay, as a slow worker would.

A follower used to be called stuck by the time since its last ack, which each pass renewed while nothing was awaited. It is now stuck only if something is awaited.

The first build still took 5.7% at 4,096 shards, against 2.3% at 16. An eighth of that was a thread that copied every key of the coordinator four times a second, to see whether any had changed. It now reads a counter first.
Placement had asked the same question for each of a thousand shards with the same followers.

## Links

A pass walks only the links that have something queued, owe an echo, or are watched.

## Gossip

That a worker lives must reach all others within 1.2 s, so some bytes for each worker are unavoidable while every worker has the whole view. But they can be four in place of 35.

| Option | Why not, or why |
| --- | --- |
| One worker gossips for its server | The others would need the whole view from it anyway. An echo from a sibling would also hide that the server is cut off. Not built |
| Send only changes, for a few rounds | One that misses them never learns. Not built |
| **Rounds always; a report once, and on request** | Chosen |

A busy worker's measurements change in every round, so it reports mere drift less often as the fleet grows: every round up to 31 workers, and every 1.5 s among 240. Its condition, shards, level, eras, and 3% more or fewer sessions are reported at once.
No lease rests on gossip. What a takeover reads from it, the sum of the eras and the size of a lease's quorum, errs on the safe side when it is late.

## Leases

A read through the API, and a login's first state, wait for a majority to answer a fresh question. That majority is what makes them safe, so it stays.
A round now asks two more members than it needs, those that answered last, and everybody only if the round before has not succeeded. A worker asks at most 2,000 questions a second, where it was 5,000.

## What it gained

Single runs, on four cores of a busy machine. The figures for `f130a716` are from another day, so only the large differences mean anything. The change to leases was not measured.

| With no players | `f130a716` | Now |
| --- | --- | --- |
| A server of one worker, among four with 4,096 shards | 35% of a core | 4.7% |
| A worker that holds nothing, among 644 of which 640 have stopped | 9.5%, 491 KB/s | 2.3%, 55 KB/s |

About 1.5% was the idle loop itself, which woke every 4 ms. A worker that has stopped takes half the gossip of a live one, so the second row is a lower bound. A test holds 240 live workers to 60 KB/s each.

## A longer sleep

A worker whose shards are all dormant now sleeps for 8 ms. That [saves](../../reports/logins-backups-idle.md#idle-workers) a third of its passes, and 0.5% of a core among four workers. Among 644 it saves 0.2% or nothing, so the goal of 2% is still not safely met.
We had expected the same saving in both. It seems that the passes which are gone were the cheap ones, and that the cost is in gossip and the timers.

A request to such a worker waits 2 ms longer on average, since its mailbox is polled. It cannot sleep until the next tick, because the controller takes a gap of over a tick for a stall.

## What still grew with the fleet

The next run took 2.5% among 644. A profile showed that about a quarter of that was no timer of the worker's: to log stalls, the server asked its first worker for the status of every shard once a second, and that worker's players waited meanwhile.
The rest was a dozen walks in each round over all 644 rumours or links, none of which stood out. Three changes followed, and were not timed apart.

- The server asks for a status only if gossip leaves a shard without a leader, or if it has just seen a stall.
- Workers that are down lie in a map of their own. A round tells of 32 of them, in turn. A server that has just started therefore takes seconds to hear of hundreds, and until then errs on the safe side.
- The surveys of loss skip a link that is unused and unheard, and remembers no loss.

[The runs](../../reports/logins-backups-idle.md#idle-workers) say what that gained.

## The default number of shards

We had hoped that dormancy would make 4,096 free. It does so only while they are empty.

| Run | Result |
| --- | --- |
| 3,000 players on three workers, through a kill, with 256 shards | 14.2 s of CPU, and a pause of 514 ms |
| The same with 1,024 | 22.7 s, and 789 ms |
| Founding 4,096, with four servers and etcd on four cores | 9 to 12 s |
| The same on one core | Unsettled after 40 s. Leaders took a slow etcd for a lost one, and handed 2,213 shards over |

A busy shard costs its timers in each tick, and an append and two acks in each pass that has an input. A failover costs writes to etcd for each shard.
So the default grows with the first server: 200 for each of its workers, from 256 to 1,200. Three servers then never have more for each worker than three of one worker had before, and servers of six workers can grow to 300 workers.

## Seeds

3,000 fresh seeds of the default mix passed, and 300 of islands among nine servers. New timing made an old seed find a fork at an operator's word, which had nothing to do with dormancy, and is mended.

Two of 150 seeds with 20 servers broke the limit on flapping. [That bug](../bugs/lossy-zone-flaps.md) was older than this change.
