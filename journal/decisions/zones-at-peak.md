# A zone's faults at the load that is admitted

## The problem

Z1 had been tried with 250 players. `cargo xtask trials zones` had never run, and could not have passed: it offered twice what the servers admit, and the lab held each refusal against them.
[The report](../../reports/zones.md) has every run. The crash itself was never the trouble, with a pause of 434 ms in the first run. What failed came from etcd and from the zone's return.

## A handover waited for etcd

When the zone returned, a few healthy players were silent for 304 ms, where T2 allows 250. A handover's players waited from the claim until etcd had named the heir, or for 300 ms. We suppose that etcd was slow because its returning member and PostgreSQL's were catching up on the same disk.

An heir could already [lead without being named](../bugs/handover-in-outage.md). It now does so at once, and the old leader passes the claim on at once. That removes two timers, and a path that was rare is now taken all the time. It found [a bug](../bugs/heir-undoes-era.md) within 100 seeds.
It costs a round of questions for the lease at each batch of handovers.

One test of a link that drops full datagrams had been passing with 1.97 s of its 2, and now failed. The source of a pull now tries small datagrams after 240 ms without progress, and not after 480 ms and eight timeouts.
After 480 ms was not enough. Nor was it to stop doubling a takeover's timeouts, which we took back.

## A stall of etcd moved shards

With its leader in a lossy zone, etcd stalls for one to four seconds. A worker whose write does not land may be the only one without etcd, so a follower takes its shard. When etcd came back, the two writes raced, and the follower often won.

| Option | Why, or why not |
| --- | --- |
| Ask etcd to move its leader | Needs the rights of its administrator, and the same lossy link |
| The follower first makes a write of its own | That lands at the end of the stall too, so the race is only one write later. And it delays each true relief |
| **A follower whose own server's writes were overdue in the last half second blames nobody** | Chosen. Each server already writes a probe each second |

Twenty short trials of each build had nine servers, 100 players, and 30% loss for 11 s:

| Build | Trials with needless moves | Those moves | Trials in which a shard of the zone moved twice, and three times | Longest pause | Protected again after |
| --- | --- | --- | --- | --- | --- |
| Before | 11 | 177 | 11, 3 | 199 to 510 ms | 2.2 to 5.3 s |
| Heirs lead at once, and [less flapping](../bugs/lossy-zone-flaps.md) | 9 | 173 | 8, 1 | 139 to 247 ms | 2.1 to 4.2 s |
| And the excuse | 0 | 0 | 0, 0 | 150 to 247 ms | 2.0 to 3.7 s |

## Even again

After a lossy zone's return, the players were even within 5%, but the shards never were. Balance gave the fullest shards, since those gained most. Newcomers arrive by shard, so that evenness would not have lasted.
A donor now prefers shards whose size is its surplus of players divided by its surplus of shards.

## A zone that had been cut off let too many in

After `zone-cut` and `zone-deaf`, the players rose from 4,400 to 5,900 and 6,400, and under 99% were on time. The cluster was then far too full for the next loss. After a death, or loss of packets, they rose by under a tenth.

We first blamed the estimate's shape, since a busier worker batches better. But a worker that is cut off keeps its sessions, and they cost it nothing. It came back believing in a far higher capacity, and its peers took its word for the fleet's room.
Capacity is now measured by the players that are heard. **That was the smaller part:** `zone-deaf` still rose from 4,100 to 5,900.

A thousand of those came in the second in which the cut ended. The zone's workers had yet to hear from etcd, thought that they still led, and so called themselves fit for half a second. The full survivors saw a fleet with room, let newcomers in, and had to carry them through the zone's probation.
Such a worker now believes gossip that others lead every shard, and the fleet's room counts only while the fleet is steady.
Nobody now gets in during the probation. The rise after it [had another cause](the-reserve.md).

## What 3,000 seeds of zones' faults found

| Seeds, at `b5c2f490` | What happened | Change |
| --- | --- | --- |
| 49102067, 49103810: pauses of 2.3 and 2.7 s | A zone lost 92% of its packets. One of its workers got a lucky echo, and displaced a healthy candidate. Such a claim stands for 1.2 s | To displace a candidate early takes a link to another zone that loses little and has just worked both ways |
| 49104383: 25 writes | A zone was cut for 200 ms in every 430. That was too short to isolate its workers and too little to count as loss, but cost some leader a follower each time | A link with two outages in 1.2 s counts as lossy, so the zone steps aside as a lossy one does |

We did not lower the limit for isolation instead. A worker cannot tell its own isolation from a blip of the whole network, and half of a full fleet would step aside. The watch on loss needs accusers with clean links.

## A dead zone's workers were tried in turn

Seed 285 of `--story within --faults zone-cut,zone-crash --servers 4` broke S11. A leader's only follower died with its zone. Gossip takes 1.2 s to call a worker down, so the leader tried the zone's three other workers, for 235 ms each.
That zone failed twice. In the second between the two outages, the simulated backend sent all three tries of one command to a wrong worker, so the judge counted both as one refusal of 2.5 s.

A leader with no voter now first tries the failure domain that failed it longest ago, or never. We left the judge as it is.
We did not hold a failure against its whole domain in every choice of followers: one server's crash would then move every replica out of its zone, and back 5 s later.

## The zone on Kubernetes

A pod gets its node's zone as a label from Kubernetes 1.35 on. On earlier ones the variable was empty, and the cluster silently had no zones.
An init container could ask the API on any version, but needs a second image, a token and the right to read nodes. We kept the label, and `--zone` refuses an empty name.

## The lab's network shared its cores with PostgreSQL

`zone-cut` had also been late for three seconds, long after the takeover. With only 200 players, p99 rose from about 12 ms to between 21 and 36 in just the seconds in which patroni promoted a standby, or rewound the old primary. With 3,300, under half were on time during the rewind.
The threads that delay packets between zones were confined to the cores of etcd and PostgreSQL, and twelve generators on seven cores left those none of their own. The rewind also went through those threads, as fast as TCP could send.

They may now use the generators' cores too, and TCP between zones has a window of 64 KB. Neither is shown to help: in our one comparison, beside other work, both sides failed with late generators.

**We also gave the suite six generators, and took that back.** On 16 cores it left one core for three members of etcd, three of PostgreSQL and the lab. [Two of 18 trials passed](../../reports/zones.md#ca49ee5b-against-50b77e36), and several wrote no report.
We suppose that this core was the cause, and have not shown it. Six generators were also late, so a trial should have over 16 cores.

## With 32 cores for each trial

[Alone on the machine](../../reports/zones.md#each-trial-alone-at-03246ee4), all six faults kept 99.7% on time at the worst server, and were even within 8 s. The late seconds long after the takeover were gone, and every trial wrote its report.
That fits the lab's shortage of cores, but does not prove it, since the build differed too. One deaf run that evened out does not explain the one that never did.

**Two trials failed T5:** 111 and 80 of 6,000 joins were not answered within 2 s, where 60 are allowed. Players begin to join in the first 12 s, and the fault comes at 20 s. So we suspect admission as the cluster fills, and not the kind of fault. The next section traces it.

## The slow joins need no fault

We played `zone-cut` for 17 s without its fault, offered 8,000 players, and printed every slow join. That was one run of the development profile, beside other work that took 10% of the cores.
It failed T5 as the two trials had, with 98.1%. All 149 slow joins were answered, after 2.0 to 2.6 s. All but one began between seconds 3 and 6, while the workers were at limits that were still rising.
None that began later was slow, though players arrived until second 12.

A worker refuses at once only after it has been full for 900 ms on end, and each small rise of its limit starts that time again. Until then it ignores each login for 900 ms from that login's cookie.
That explains when joins are slow, but only about half of their wait. We had two guesses: that each move of a shard began the 900 ms again, and that clients spent tries on other endpoints.

A test proved the first possible at once, and we built the cure for it. **But it was not the trials' cause.** We then logged every answer to every slow login, in two such runs on 32 idle cores.
All 30 that took over 2 s had one leader, and a new cookie every 300 ms. They had asked followers in other zones to carry their Joins, and each zone saw them at another address.

| Option | Why, or why not |
| --- | --- |
| Refuse at once | A limit starts at 200 and grows with the players, so every storm would be refused despite room |
| The leader keeps a queue of logins | State for each stranger, which a handover loses |
| The client says how long it has waited | Every client must change, or is never refused |
| **Each cookie copies the time of the first, by the shard's clock** | [Chosen](../bugs/slow-joins.md). It mends both causes, keeps no state, and needs one limit where there were two |

| 8,000 offered, no fault | Joins that took over 1.4 s | Over 2 s |
| --- | --- | --- |
| Before, two runs | 206, 298 | 11, 19 |
| After, two runs, the second without [the rule of 15%](the-reserve.md#why-the-count-varies) | 0, 5 | 0, 0 |

[All six trials then passed](../../reports/zones.md#each-trial-alone-at-a83c785f).

## Seed 49270234

It fails on `47c66c82`. It passes on `2c4e7dd6`, but we know of no change that mends it.

| Second | The command's tries |
| --- | --- |
| 4.3 to 5.7 | Four are told that the shard is busy. The judge excuses the time until 5.2, for an outage of the store |
| 5.80 | The fifth is sent. A zone goes deaf 42 ms later |
| 10.22 | That try is answered with `NotLeader`, 4 ms after the zone hears again |
| 10.58 | The sixth is told that the shard is busy, and the judge counts 5.4 s |

So one unanswered try took 4.4 of the 5.4 s, and by its timing it lay at the deaf server. The simulated backend sent no other try that failed meanwhile, and the judge excuses such a wait only at a server that is paused.
**The simulated backend was wrong.** A real server looks at the map every 25 ms while a command is out, and sends it again as soon as its shard has moved.
`a_command_that_lies_at_a_silent_leader_follows_its_shard` shows that with a frozen leader, and gets a 503 after 10 s without it. A backend that has itself called the deaf server is left to its own time-out.

The simulated one repeated the crowd's commands after 700 ms, but never its own creations of players. It now repeats a refused one that has lain for so long at a worker that does not lead, and the judge no longer excuses a paused server.

We first repeated every creation after 700 ms. With that patch on `47c66c82`, the seed still had a try lie for 4.2 s, but its repeat succeeded, and the seed passed. It also changed the course of the seeds that tests name, so we kept the narrower rule.
On the way, it found [a bug of the checker's](../bugs/delta-on-a-guess.md).
