# Placement and admission by failure domain

## The problem

| Case | Before |
| --- | --- |
| A server of 8 workers joins four of 2 | Six of its workers never led a shard, since worker *i* chose only worker *i* of others |
| Zones of 4, 4 and 1 servers | The lone server followed 257 of 288 shards |
| Growth from 4 servers to 32 | Ended at 1 to 15 shards each, since balance compared only neighbours |
| A full cluster loses a zone | Fell to 63% on time or less, and stayed there. Admission had kept a fifth free |

## Options for the copyset

A ring of workers would use every worker, but `node.neighbours` must bound the flows between *machines*. Pairing by remainder, at both levels, is simple, but in zones of 21 and 20 servers two of them would inherit 1.5 times their share.

**Chosen: parts of a line.** A zone is a line that its servers divide by size, and a server is one that its workers divide. A worker uses those that lie across from its own part, weighted by the overlap.
A cluster without zones is the case in which each server is a domain, and with equal servers it draws the same peers as before.

A third zone for each shard is only a preference, since [two followers in one other zone](quorum.md) are as safe. It gives way when a zone's workers would follow over 1.5 times the mean.

## Balance

A shard still goes to a follower if that helps. Otherwise it may go to the worker's opposite in the order of burden, which every worker works out alike from gossip, so no herd forms.

On paper we found that a full cluster would never use a zone that has returned: the survivors are too busy to be calm, and balance waited for two thirds to be. So a calm worker with under half its share of the shards now opens balance too.

The first trial of a lossy zone made 899 moves for balance in 76 s. Its workers hovered at 25% busy, where a cluster stops being idle and shards are weighed differently. Each worker now says itself whether it is in use, and is idle again only at half that load.

A rolling restart of an idle cluster left the last servers with shards but no players, since donors gave their fullest shards. To prefer the others changed nothing. Now no move may take an idle donor further from its share of the players. Only the figure for growth below is from after that.

That figure was luck. An idle cluster evened out only its shards, and the next growth from 4 servers to 32 ended with 1.39 times the mean of 47 players on one. We tried the cures in a model of 60 such growths:

| Rule | The busiest over the mean: median, worst | Over 1.25 | Moves | Shards on a worker |
| --- | --- | --- | --- | --- |
| As it was | 1.22, 1.41 | 20 | 335 | 4 to 11 |
| Each player beyond a worker's share, and an eighth or six more, counts as a shard | 1.11, 1.17 | 0 | 389 | 4 to 12 |
| A donor may keep only two thirds of its share of the players | 1.22, 1.47 | 20 | 336 | 7 to 9 |
| **Both** | 1.11, 1.22 | 0 | 393 | 5 to 9 |

Without the second, a worker with many small shards could give none, and yet was the lightest worker's opposite. With the real code, one with only large shards was stuck too, since no taker might end above its donor. It may now end halfway between their two burdens.

## Admission

A worker keeps free the share of the largest domain. When that is lost, each shard needs a replica in each of two others, so the smallest bounds the load too. There we assume that following costs at most a quarter of leading with its two follows.
In the run below, 38 more follows cost 7% of a core, where 32 led shards and their follows cost 25%. That is 0.24.

A zone that returns is empty, and would admit newcomers up to its limit while the others are still half as much over theirs. The cluster would end too full for the next loss. So a worker subtracts the others' excess from its own limit.

## Results

Real servers on five shared cores, one run each. No state was wrong, and none was lost.

| Case | Now |
| --- | --- |
| The larger server | All 16 workers lead 15 to 18 shards |
| Zones of 4, 4 and 1 | The lone server follows 98, which is 1.5 times the mean |
| Growth to 32, with 1,500 players | The busiest has 1.13 times the mean of players, and each has 5 to 12 shards |

While an idle cluster evened out only its shards, growth ended at 1.41. We took that for chance, which gives the busiest of 32 about 1.3, and were wrong to think that nothing cheap would help.

### The lab's trials of zones

Nine servers, three zones 2 ms apart, etcd and PostgreSQL shared five or eight cores. They had 250 players, far below what they admit. No run had a wrong state or a loss.

| Trial | Other work on the cores | Longest pause | On time | Most moves of a shard | Even again after |
| --- | --- | --- | --- | --- | --- |
| `zone-deaf` | Little | 1,126 ms | 99.6% | 1 | 6.5 s |
| `zone-flaps` | Little | 635 ms | 99.9% | 1 | 6.9 s |
| `zone-lossy` | 53% | 507 ms | 59% | 4 | 19 s |
| `zone-cut` | 14% | 513 ms | 98.98% | 2 | 19 s |
| `zone-lossy` | 81% | 5,040 ms | 2% | 3 | Never |
| `zone-dies` | 84% | 1,161 ms | 2% | 4 | Never |
| `zone-mute` | 82% | 1,275 ms | 1% | 3 | Never |
| `zone-cut` | 85% | 23,549 ms | 1% | 1 | Never |

Only the first two passed. The last four had about 1.3 cores in all, and must be run again on an idle machine.
The third shows a real weakness. etcd's leader was in the lossy zone and won a second election, so hardly anything was written for 6 s. The zone could not hand over, and 60 shards moved because their leaders took etcd's silence for their own.
A successor could first prove that it has the coordinator. That is not built.

### Without zones

In the replay bench, with the development profile, the quorum, the placement and the policy together took 0.988, 1.027 and 1.003 times as long for an input as the build without them. The bytes were the same.

## Relays with several addresses

Behind a relay that each zone saw at another address, a handover paused some players for 4 s. A silent client answers only challenges for the address that it asks for, if any such come. The followers in its old zone sent those, and the new leader's were for another address.
The tag by which a client knows its address now leaves out a relay's IP. The relay's port, which is fresh at each start, and the connection ID remain. The longest pause fell to 127 ms, and no input was dropped.

We did not put a name in each bundle and send replies by it: a copied bundle could then draw away the replies of all of a relay's players. A NAT that gives a relay another *port* towards each zone still has the pause.

## Servers that come and go

We wanted a drained server to leave the majority by default, and to be free to rejoin. But an accepted loss must count every server that ever left as unaware, or [a lease](lease.md) could outlive it. After one rolling restart that would be all of them.
So retirement stays final, and `retire_on_stop` is a setting. With it, half of 12 servers were replaced twice and etcd was then frozen for 8 s: the longest pause was 361 ms, where all play had stopped.
