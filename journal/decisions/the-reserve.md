# How much room admission keeps

## The problem

Admission divides a worker's sessions by the share of its time that they take. Four things were wrong with the result.

| Case | At `50b77e36` |
| --- | --- |
| A zone that was cut off or deaf returned | The players rose by a third, which is too many for the next loss |
| Two servers shared each core | They let in 24,990, and after a zone's loss 27% of inputs were on time |
| `zone-cut`, with a core each | 98.2% were on time at the worst server |
| Bundled, without zones | It let in 98 to 104% of what a search finds |

We looked for one cause, and guessed at the estimate's shape: a cost has a fixed part, and a busier worker batches better. **That was wrong.** Each had a cause of its own, which showed once we printed every worker's figures by the second.
[The report](../../reports/zones.md) has the final runs. Those on this page are single ones, on a 32-core EPYC that had other work at a low priority.

## A worker that was cut off counted players whom it did not serve

During a cut of 15 s, the zone's limits rose from 560 to 3,531, 3,620 and 3,941. A stalled shard is not swept, so its count of the players whom it hears stood still, while its worker was 3% busy.
An earlier mend had replaced sessions by that count, and its test cut only the players off.

Sessions now count by the inputs that were applied. With 9 servers, the players had gone from 5,014 to 6,645 at the zone's return. They now stayed at 3,866.

## A worker did not see that its core was taken

Six bundled servers on three cores, in percent of a core for one of them, while players kept joining:

| Sessions each | Busy, as it measured | Running | Waiting for the core | The core, both servers | On time |
| --- | --- | --- | --- | --- | --- |
| 1,173 | 26 | 24 | 10 | 60 | 100 |
| 1,796 | 33 | 29 | 14 | 74 | 100 |
| 2,367 | 39 | 30 | 19 | 76 | 100 |
| 2,939 | 57 | 37 | 33 | 90 | 98 |
| 3,815 | 90 | 42 | 48 | 100 | 62 |

At 57% it thought that it had a third to spare. It saw a wait in the middle of a pass, but not one after a sleep, and its rival gains players at the same moment as it does.

| Option | |
| --- | --- |
| The idle time of its cores, from `/proc/stat` | Exact here. But work of the lowest priority, which costs a worker nothing, would close the cluster. Not built |
| Count by how much each sleep is too long | A VM is slow to wake an idle core, and that delay is gone under load. Not built |
| Count the kernel's figure for the wait, from `schedstat` | 49% where the core was 76% full. Not enough alone |
| And let its idle time count only at the share of the core that it gets when it asks | 53, 62, 69 and 84% for the first four rows. Built first (`8dfaba44`). But beside other work, three servers that used 14% of a core each let in 492 of 2,000 |
| **The same, but a rival takes no more than half of the core** | 48, 58, 60 and 74%. Chosen |
| Take the rival's time as twice the wait | Right in theory, for two equals. It gives 73 to 98%, and doubles what a server's own threads seem to cost. Not built |

On a core of its own, shared only with its server's other threads, a worker waits for 3 to 5% of the time. So the heirs of a crash may now use 90% by this measure, which is about the 85% of before.

## A zone's heirs stay full

In `zone-cut` the six survivors were 70 to 97% busy for as long as the zone was away, around the 85% that was meant. Their p99 was 13 to 20 ms, so any hiccup was late. In the second of the takeover, 94% were on time.
A server's heirs are as full, but balance relieves them, and no reply of theirs waits 2 ms for another zone.

We first let a zone's heirs use 75% of their cores. That let in 3,697, not 5,014, and the worst server had 99.67% on time. But the survivors then took more players, up to 80% of their cores, and kept a p99 of 14 to 16 ms. So the figure is 80%.
The room for the takeover had also been reckoned for a sixth more players, where a zone brings half more.

**A fixed part would have made this worse.** With direct players, busy time fits 12% + 0.082% a session. That predicts 64% for survivors that go from 410 sessions to 644. They reached 74%, which is in plain proportion, since they inherit shards too.
With two bundled servers on a core, proportion errs the other way: the first build let in 7,166, and the survivors later held 14,507. We keep the error that is safe.

## Slack where inputs are cheap

There the takeover binds. Its 3 µs a tick had been fitted to the very limit, and is now 3.5. By arithmetic that lets in 4 to 6% fewer, and the wait for the core 2% fewer again.
**That did not show.** In three runs it let in 20,416, 24,475 and 22,486, against about 23,000, and the largest broke T1 and T4. So the count varies by more than the slack, and by more than it did. That is not traced.
A worker with six heirs takes 4,167 players if they keep it at most 61% busy.

## After a restart

A new process takes the work of a storm of logins for the lasting cost of its few sessions. For [a patch](patch-day.md), a worker therefore took back as many as it had held, for 10 s. But `stop-all` refused 97 of 2,520 in the same way.

| Option | |
| --- | --- |
| The same 10 s after every start | Still a timer, and the count is the worker's, though shards move. Not built |
| Take a login's cost off the busy time | One more constant, and an overloaded worker would still refuse. Not built |
| **A shard takes a returning player back while it has fewer players than left together with that one** | Chosen. Those were online at once, so they once had room. The shard knows when each left, so this needs no timer and nothing of patches |

[Crowds that played in turn](storms.md#returning-players) get only one crowd's seats. If fewer servers come back, or a patch makes steps dearer, those who were playing still get in, and are slowed down.

## Without zones

In the replay bench, `30df9939` took 0.996, 0.990 and 0.992 times as long for an input as the same commit without this page's changes, [the lease's](servers-in-service.md) and the choice of a voter by domain. The bytes were the same.

## What the workers measure as they fill

Six bundled servers were offered 40,000 players, and printed their figures in every interval. This was one run of the development profile, beside other work that took 5% of the cores. They let in 20,945.

- With the same 3,517 players, one worker was 46% busy over 0.6 s, and 61% under three seconds later. The limits at the kill ranged from 3,172 to 3,652.
- The survivors were only 55 to 74% busy once the takeover was over, and 99.99% of inputs were on time.
- In the second of the kill, 95.3% were on time, which broke T4 with 98.4%.

So in this run the takeover's one second bound the load, and the lasting cost did not. A lower reserve would let more in and break T4 further. Admission is unchanged.

## Why the count varies

Offered 1.3 times the capacity, admission had let in 68 to 105% of it. We suspected the rule that a closed worker's limit rises only by 15% or more. **That was wrong.**
In 10 s trials on a crowded VM, whose cores waited for their host for 4 to 8% of the time, the limit was never more than 7% below the estimate behind it.

| Let in | With the rule | Without |
| --- | --- | --- |
| Bundled | 16,810, 16,978, 17,600 | 21,656, 17,389, 17,234 |
| Sockets | 4,014, 3,967, 4,739 | 5,067, 3,947, 3,982 |
| AF_XDP | 8,527, 10,746, 8,897 | 8,866, 10,938, 8,884 |

Admission stopped at much the same share of the core, while a player's cost varied with the host. On AF_XDP the workers ran for 56 to 62% of the time, with 8,527 players or with 10,841. Twelve of those 18 runs missed T1, as did seven of the eight probes at set loads.
So on such a machine, the ratio of two runs says little. On [a quiet one](../../reports/admission.md) it was 89 to 96%. The failures of T2 had [another cause](../bugs/needless-detour.md).

The work of a storm's logins does pass for lasting cost: a tenth of the limit, for some seconds. That is what refused logins at 70% of capacity, with a shaper or `saved = "disk"`. We had taken it for a regression, from one run of each build. In three runs each, `f130a716` refused more.

| Option | |
| --- | --- |
| Count an interval less, the more players arrived in it (`90e60b03`) | It let in 1 to 5% more, and 91 to 102% of capacity. Reverted: too many costs more than too few, and it is one more rule |
| **A login waits for [1.2 s, not 0.9](../bugs/slow-joins.md)** | Kept. Six runs at 70% had two refusals in all. We did not run it against 0.9 s alone |

One bundled login in 3,000 still had no answer within 2 s. Those we looked at had one cookie, and some 15 unanswered Joins. We suppose that the waiting crowd asked more often than the 8,000 times a second that a worker answers.

## While a server is away

The reserve was reckoned from the fit servers, so [a crash called for a new one](../bugs/reserve-for-second-crash.md) at once.

| The reserve goes by | |
| --- | --- |
| The members | Servers that were replaced under new IDs stay members until they are retired, so such a fleet would never have a reserve again. Not built |
| Those that were heard of lately | A server and its replacement would count as two. Not built |
| The fit ones, with no reserve while any is missing | One crash among twenty would let in a tenth more than the whole fleet can keep through a crash. So would any crash where the takeover binds. Not built |
| **The fleet when it last had the most heirs, for 15 minutes** | Chosen. The fleet's limit stays what it was, up to 85% of the survivors' time |

The limit of a half-busy worker while one server is down, in percent of what it was, in the node's test cluster:

| Servers | Before | Now |
| --- | --- | --- |
| 3 | 74 | about 140 |
| 4 | 88 | about 125 |
| 8 | 100 | about 114 |

Newcomers may fill the survivors as far as a crash may, to 85% of their time. With three real servers and a crowd at the door, 100, 99.15 and 99.69% of inputs were on time after a kill, against 99.81, 99.74 and 99.54% before.
That margin is thin, and in `store-kill` the survivors were often not calm. So we tried the 80% of [a zone's heirs](#a-zones-heirs-stay-full). The bug's script then had logins refused at 67 to 76% busy, in three runs beside a build.
It was not kept, since no run on quiet cores had broken T1 without it, and none could be made with it.

A process that starts meanwhile has never seen the whole fleet, and keeps more room than it needs.

## Where passes are dear

On [shared VMs](fleet-with-spares.md), admission refused 10,000 to 29,000 of 200,000 logins at workers that later carried them all. Placement had left those servers with very different loads, which shows the cost's shape. These are servers of runs 1 and 4, in percent of a worker's time:

| Sessions a worker | 500 | 1,100 | 1,700 | 2,100 | 2,600 | 3,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Running | 16 | 26 | 33 | 37 | 39 | 43 |
| Waiting for a core | 9 | 12 | 16 | 19 | 22 | 25 |

That is about a square root. In a ramp the average lags by a seventh of the sessions, so a limit in plain proportion was reached at about 65% of the core. The fleet's override needed 15% of room by the same estimate, and so failed with it.

A loop whose passes cost a share *f* when it is idle, and whose packets need *L*, is busy for *f* + (1 − *f*) *L*. It is full only when *L* is 1. So *L* is what a failure multiplies.

| How to learn *f* | |
| --- | --- |
| Regress a pass's time on the gap before it | Needs no history. But bundles come at a steady pace, so a long pass is followed by a short one, and the error is on the unsafe side. Not built |
| Take the busy time with few sessions | A storm's logins would pass for it. Not built |
| Bound a rival by the machine's idle time | It would take a worker from 78% to about 68% here. It needs the server's loop to read `/proc/stat`. Not built |
| **Compare with the worker's own use at half the sessions, if it grew slowly then** | Chosen. It counts for half of the share at most, and the percentages already allow for 15% |

A worker that has no such history admits as before. That includes the lab's capacity trials, whose ramps take seconds, so their [calibration](../../reports/admission.md) stands, and says nothing of this rule.

Two more changes apply only to large fleets. From 28 servers up, half of the takeover's cost is kept free, since its second disturbs a quarter of the servers at most. The override's margin shrinks with the root of the number of servers. Both are reasoned, and not measured.

With the table's costs, the unit test's worker closes above 3,500 sessions among 26 servers, and between 3,700 and 4,500 among 100. The next fleet refused none of 200,000, in two runs, but its machines were faster.
Five slower servers still refused 4,991 of 38,500 at first, with a ramp of seconds and one server ejected. **No kill has been run at a load that only these rules admit.**
