# Planning the million

`plans/million.toml` was first sized as below. [The fleets](#what-the-fleets-showed) then showed that it needs twice the machines.

## The question that only a fleet can answer

**With every machine carrying its share of a million, does the whole fleet stay on time through the loss of one?**

One machine has shown a worker's share: [about 4,000 players each, through a kill](seventy-five-thousand.md). It cannot show three things.

1. Whether a machine's network carries 150 MB a second each way within the 20 ms, while a dead server's shards are copied over it too.
2. What the slowest of 80 shared machines does to the worst server's share. Only the floor, beside each run, tells that from our own lateness.
3. Whether etcd and PostgreSQL keep up when 180 shards change owner at once, and when a million players leave and are read back.

The first needs no million, so `fifth` comes first. If it fails, give the machines back.

## The arithmetic

A machine has 8 cores. Its network is a tunnel, which carried 65 to 130 MB a second to one peer, about 250 from three, or 80,000 small datagrams. In [an earlier profile](fleet-profile.md), the tunnel and interrupts took half a core for 560,000 inputs a second.
An input is 29 bytes up and 33 down, with 3 more each way in a bundle, and 25 between servers. On the slower of our two kinds of processor, it costs a generator about 1.5 µs, and a server 1.5 to 1.7. On the quicker they are 1.0 and 1.3.

| For 25,000 players | Each server | Each generator's machine |
| --- | --- | --- |
| Out, MB a second | 2.5 × (36 + 25) = 153 | 80 |
| In | 2.5 × (32 + 25) = 143 | 90 |
| Cores for the work | 3.3 to 4.3, on 6 workers | 2.5 to 3.8, on 6 threads |
| Cores for the tunnel, scaled up | about 2 | about 1.3 |

So a server is at the edge of both its network and its cores. Admission keeps such a worker under about 65% busy, and the slower processor would be at 63 to 71%. **On those machines it will probably refuse some of the million.**
No core can be taken offline, as one was in earlier fleets.

| Run | Servers, generators, etcd | Why no fewer | Minutes, with the floor | Core-hours |
| --- | --- | --- | --- | --- |
| `probe` | 4, 4, 3 | A shard has three replicas, and each server should have a choice of peers | 2 | 3 |
| `fifth` | 8, 8, 3 | A dead server needs six heirs. Each survivor gains a seventh, against a thirty-ninth on average in the million | 6 | 15 |
| `relayed` | 10, 34, 3 | 20 million datagrams a second each way would need 250 machines' tunnels, so each relay is on its players' machine. An input last cost a relay 2.8 µs, and a generator of real clients 3.8. With three cores of each, they are 55% and at most 75% busy | 6 | 38 |
| `million` | 40, 40, 3 | 240 workers, six to a machine. Thirty generators would be 83% busy | 8 | 89 |
| `million-on-twenty` | 20, 40, 3 | It is asked for. At 305 MB a second a server cannot be on time | 5 | 42 |
| `ordinary-mtu` | 4, 4, 3 | A tunnel carried 40,000 full datagrams a second, with a p99 of 31 ms. An input takes 0.044 of one, so expect 5,000 to 7,000 players a server | 6 | 9 |

A ninth more machines lets the lab's probe leave out the least punctual.

Players join at 10,000 a second, which is the rate that [logins from PostgreSQL](../../reports/logins-backups-idle.md) were tried at. The plan sets `gather_us` back to the servers' default.

## The rehearsals

`plans/rehearse.sh` gave each machine a network namespace. Each run had three members of etcd, PostgreSQL under patroni, `lean = 0.9`, its floor unless the table says otherwise, and a machine whose link was deleted in mid-play. Scenarios were cut to 20 s.
The machine was shared, so their timeliness means nothing.

| Run | Machines | Players | Pause, ms | Dropped, unread, violations |
| --- | --- | --- | --- | --- |
| `relayed`, over AF_XDP | 9 | 400 | 350 | 0, 0, 0 |
| `ordinary-mtu`, on links of 1,460 | 11 | 1,500 | 428 | 0, 0, 0 |
| `fifth`, with two workers a server | 19 | 800 | 489 | 0, 0, 0 |
| `million`, with all 240 workers on 24 cores | 83 | 12,000 | **14,724** | **497,646**, 0, 0 |
| The same, with no floor | 83 | 600 | **21,561** | **72,174**, 0, 0 |
| The same on 32 cores, of which other clusters took about 10 | 83 | 600 | **4,239** | **963**, 0, 0 |
| `million-on-twenty`, with one worker a server | 26 | 600 | **It did not begin** | |
| The same, with 200 shards and no floor | 26 | 600 | 410 | 0, 0, 0 |

**The rehearsals of `million` show only that its steps work at that width.** A worker with hardly any players took 7% of a core there, and the machine was full: by their own counters, workers were kept from running for 50 to 80% of the time.
We take that for the cause of the pauses, but have not proved it. So whether 240 workers fail over in time is open, and should be tried on an idle machine first.

`million-on-twenty` waited in vain for 90 s for its shards to be spread evenly, while other trials took its four cores. etcd lost its leader again and again. `probe` differs from `fifth` only in size and scenario, and was not rehearsed.

## On an idle machine

`million` was rehearsed twice more on `50b77e36`, with nothing else running. One machine cannot hold it.

| | Players | On time | Pause | What we saw |
| --- | --- | --- | --- | --- |
| As above | 600 | 18% | Over 3 s | A quarter of the cores idled while others had 70 threads waiting. Workers took 12 cores in all, etcd 3 and the coordinator's threads 2. Shards failed over all the time, before the kill too |
| Workers pinned to 22 cores, all else to 10; five generators | 2,400 | 70% | 17.9 s | The machine was 92% busy, and 240 journals shared etcd's disk. etcd lost its quorum, and patroni demoted PostgreSQL. Generators sent 41% of their inputs late |

A full table of ARP neighbours was a wrong guess. So the fleet must answer a fourth question: do 240 workers fail over in time when each has a core?
`probe` comes first, on twelve machines. It asks only whether a machine carries its share of the million.

## The second fleet's question

The probe showed that a machine's tunnel carries about 12,500 players on time, not 25,000. So the million needs 80 servers of three workers, and as many generators' machines.
**Does a fifth of that fleet keep 99% on time through a machine's loss, once the generator keeps its memory?** That takes 38 machines of six cores. Only if it comes near do we add machines, for the relays and the million.

## The third fleet's questions

A fifth of the million had 98.2% on time beside a floor of 99.25%, and a pause of 472 ms. That is near, and it leaves two questions that no smaller fleet answers.

1. **Do 200,000 stay on time through real relays?** A machine carries 4,000 real clients and their relays, so this takes 73 machines, and a ninth more for the probe.
2. **Do 240 workers, etcd and PostgreSQL carry a million logins, a machine's loss and the read-back?** That takes 163, and again a ninth more. They are added only once the first run has played through.

`million-on-twenty` then runs on 103 of them, after the others have been given back.

`relayed` failed, on a slower family of processors, and those machines were given back. **Was it the machines, or the new build?** A short `fifth` on 38 machines says so, before any are added for the million.

## What the fleets showed

[The report](../../reports/million.md) has every run. They took 367 core-hours.

**The tunnel sets the limit, before the workers do.** At 25,000 players a machine, workers were 35% busy, and even the floor was 48% on time. So the arithmetic above was too hopeful, and the plan now has twice the machines.
Cores had to go offline after all: with all eight polling, hosts took up to 0.7 of a core. With six, and four workers, 60,000 went from 85% on time to 98%.

**Fresh memory stalls a thread.** These hosts supply a gigabyte in 3 s, so a huge page takes 6 ms. The generator touched its memory beforehand, but mimalloc gave that back within a second, and a late generator grew by 50 KB a player.
It now keeps 64 KB for each. A steady server faulted in about 140 huge pages in two minutes, and 5 to 27 once it kept freed pages for a minute. What either gains in time is lost in the hosts' noise.

**`relayed` got slower machines.** All were of AMD's family 25, where the other fleets that we asked had 26. An input cost a server 1.6 µs, against 1.0, and its tunnel took over a core. Admission stopped near 3,300 a worker.
The same build on family 26, bundled, had the usual median of 7.6 ms, against 15.5. So we blame five online cores that were too few for those machines, but have not shown it.

**`million` ran out of PostgreSQL's connections.** The lab asked for 400 among a member's own parameters, where patroni ignores that one. So the limit was 100, and 31 of 79 servers had no store.
The rehearsals had 40 servers, which just fit; we doubled them and did not rehearse again. Both the lab and the shipped configuration now set it where patroni reads it.

Balance made that worse. So many servers lacked the store that they did not stay aside, and they were the lightest, so they were given shards: one worker led 17 where six is even. 61% of logins waited, for 39% of servers.
Balance now gives no shard from a worker that has the store to one that lacks it.

It did answer the fourth question: 240 workers failed over in 433 ms, dropped nothing, and were protected again in 1.6 s.

**For the next fleet.** Starting 143 machines and copying 115 MB to each took a third of all the core-hours, so compress the programs. One or two slow machines in 16 made most of each run's lateness, and the probe does not find them.

## The store at full size

One machine cannot carry a million players, but it can carry their logins. So we changed the lab for one trial: each player left a tenth of a second after it got in, and servers held back the leavers' writes until play ended.
PostgreSQL thus saw what it would in the fleet: 10,000 new accounts a second for 100 s, then a million writes at once, and the read-back on top.
There were 80 servers of one worker, 1,440 shards and 20 generators, each in a namespace, on 32 idle cores of family 25. The primary had five cores and the disk, and shared them with a member of etcd, as the plan then said.

| Run | Got in | Within 2 s | Unanswered when read back | What happened |
| --- | --- | --- | --- | --- |
| As the plan stood | 1,000,000 | 95.2% | **520,758** | The primary used 4.7 of its cores during the ramp. After play it made 20,000 writes and 20,000 reads a second, and the lab offered 128,000 logins. It logged 180 MB a second, mostly whole pages after checkpoints. Five states were too old for the checker to replay |
| With the read-back at the store's pace, and 8 GB of log | **287,696** | 10.8% | **104,323** | etcd fell behind, patroni could not renew its lease and demoted the primary, and neither came back in 200 s |
| The same, with etcd on three cores of its own, and the shipped failover (`99c598e8`) | 1,000,000 | 99.8% | 0 | All were read back within 40 s. The primary still used 4.9 cores, and logged 7 GB. Workers said for a while that no write was confirmed. There were 240 reports of a silent member of etcd, whose times we did not keep |

Each is one run, with everyone admitted. Before the last we also touched 60 GB of the machine's fresh memory. The failed second row ran first, on memory that nothing had touched, which may be why only it collapsed.

**A ramp fills any primary.** Each server sends its next batch as soon as the last is answered, so 160 connections keep small batches coming until the cores are full, and only then do batches grow. That is harmless, unless etcd needs those cores or that disk.
So a fleet now gives PostgreSQL three machines of its own, and the shipped `failsafe_mode`, under which a primary outlasts a slow etcd.

Wrong guesses:

- **That the read's two window functions were its cost.** With one, or none, a hundred rows took 3.8 and 4.0 ms against 2.8, on a busy machine, and one row 0.18 and 0.14 against 0.21.
- **That 80 servers' repeated writes and snapshots keep etcd down once it is down.** Eighty idle clients of three members on one core were all back within 2 s of a freeze of 6 s. In the failed run, 700,000 clients' repeats had filled the machine. We did not find out whether etcd would have come back without those.

The collector was no risk: the report of a million on 103 machines had 370 KB.

## The fourth fleet's questions

One machine has now shown a million logins and their read-back, but with nobody playing. The third fleet showed 240 workers' failover, but at 39% of the load. Two questions are left that no smaller fleet answers.

1. **Do a million get in by default admission, stay on time through a machine's loss, and get read back?** That takes 166 machines of six cores, and a few more for the probe to leave out.
2. **Do 200,000 stay on time through real relays on these machines,** or was the last failure not the slow processors' fault? It takes 76 of the same machines, and `million-on-twenty` takes 106.

`probe` comes first, on 14 machines. It asks only whether the programs, and PostgreSQL on machines of its own, start there.

## What the fourth fleet showed

It took 278 core-hours, on 182 VMs of family 26. Compressed, the programs had 21 MB, and starting took a sixth of that time, not a third.

**The store's mends held.** 994,043 got in at the ramp's own pace, with a p99 of 659 ms, and all were read back. Admission refused the rest.

**They were only 85% on time, and the floor only 96%.** A fifth of this fleet, with the same load on each machine, had 98.2% beside a floor of 99.25%. The floor does none of our work, so some of the fall is the machines':
its worst server had 27%. We suppose that so many busy VMs share hosts and their links, but cannot see that from inside.
The rest is ours. We were late 3.9 times as often as the floor, against 2.3 in `fifth`. A worker at 4,167 players has little to spare on a slow host, and three of the five worst servers stood behind their own queues for 15 to 24% of the time.
Their followers' lateness then spread to their neighbours. Balance moved 453 shards, and 73 more moved from servers that stepped aside. Whether those moves helped or harmed is not known, and nor is the cause of the dropped inputs.

**`relayed` was set up wrongly, by us.** Its generators' machines need six cores, so we left all six online everywhere, although the second fleet had shown that a VM which polls on all its cores is throttled.
Hosts then kept the servers' workers from running for 4 to 11% of the time, against 2% at most in `million`. So 52% says little about relays, and the question is still open. It needs VMs of eight cores with two offline, as in the probes that had 98.8 and 99.5%.

**`million-on-twenty` collapsed.** It gave each machine four times what its tunnel carries, six workers on six cores, and no admission. Shards changed hands over a thousand times, and most went unserved.
No state was found wrong. An earlier build had 22% on time on VMs of eight cores, so we cannot say whether this one is worse in such an overload.
