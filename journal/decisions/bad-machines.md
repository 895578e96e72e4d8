# Moving players off a bad machine

## The problem

A server that stalled twice a second kept all its players, 97% on time. One that was twice as slow kept them for 19 to 28 s, at 44 to 92%. [On a fleet](where-the-time-goes.md), four servers of twenty had 54% of the late inputs,
and three fifths of all lateness lay on paths that the server itself cannot see. Balance weighed busy time over 30 s, and ejection needed a second at the top level of overload. Neither looked at lateness.
An [earlier ejection for lateness](no-ejection-for-lateness.md) had caused a collapse.

[The guide](../../docs/internals/bad-machines.md) has the rules. This page has the reasons.

## What to measure

| Option | |
| --- | --- |
| The share of inputs on time, which each server [already had](seeing-lateness.md) | A server without players has none, so it could show a recovery only by making players late again. It also needs twenty players to see a link |
| A timer, as the old ejection had: 30 s, doubling | When the bad machines change every 40 s, six of twelve would be out at once. Not built |
| Each peer reports the one-way delay of our datagrams | Exact in both directions, but needs a message, and a base that follows two clocks' drift. Not built |
| **The share of time in which an input would have been late** | Chosen. Gaps between passes, round trips and the queue's age need no player. The inputs' own share is added where load is the cause |

An echo names only the newest datagram, so a link that holds packets and lets them go in a burst shows short round trips. But any datagram that fails to echo one that we sent 40 ms ago proves a round trip of 40 ms. That needs no new byte.

## When to act

The measure leaves out its worst second, and is compared with the others' whole measure. That one rule does two jobs: a single stall moves nothing, and when a trouble strikes all at once, the others' gossip is a second ahead of anybody's verdict.
The comparison is with the two-thirds quantile, so a third may be bad.

Stalls and links make any number of players late, so they empty the worker. Load does not, and emptying one of three half-busy servers would leave the others at 80%, where 5% are late. So load halves a limit.

## Followers

One ack of two commits an input, so one late follower costs nothing. To replace it would copy twice its share of the shards, and as many again when it returns. It stays unless another follower is late too. Its traffic is then also what measures its link.

## Relays

| Option | |
| --- | --- |
| The relay sends a bad pair's packets by a follower | It pays the leader's cost and the follower's for each packet, unbundled, and adds two flights. With most players carried, the leader steps aside anyway. Not built |
| **The relay tells the worker, which hands over** | Chosen. The shards go to several workers, which also spreads that relay's traffic over more paths, and busy paths were the worse ones |

The relay's queries now carry a stamp. A hundred more a second follow its players' inputs, so each path is sampled by its traffic. A worker without players gets none of those, and so comes back after 7 s even if the path is still bad. The relapse then keeps it out for a minute.

## What it achieves

These are three runs on a quiet VM of 32 cores, with a release build from before the two changes below. The players were bundled, with `lean` 0.9.

| | Result |
| --- | --- |
| One of three half-busy servers loses half its core | Its first shard left after 2 to 3 s. From 10 s on it was 99.92 to 100% on time, and kept 1 to 4 shards of 12 |
| One of four stalls for 5 to 50 ms twice a second | It kept no shard, and the worst server was 100.0% on time |
| `bad-machines`, twelve servers, 40,000 players: on time | 98.46, 98.97 and 99.17% |
| The same: the worst server from 10 s into each of the nine turns | 85.8 to 99.2%. **One turn kept T7** |
| The same: the longest pause | 572, 423 and 184 ms. The first run dropped 138 inputs, and its host took the most |

So T7 is not promised. The stalling and the jittery server were empty at the end of every turn. The first three seconds of each turn had 3 to 14% late, while the slow server was overloaded, and that alone is 0.6% of the run.
Later came bursts of two or three seconds, about as large as the slow server's remaining players. We read them as relapses: its limit rose as soon as it was under 65% busy. It now rises only with room for half as many again.
We read the pauses as takers that were offered 32 shards at once, and claimed them before they had replayed them. A worker that is only a little late now offers eight at a time. **Neither change has run at that load.**

Admission refused 234 to 2,178 of those 40,000 logins at first, at workers about half busy. It extends busy time in a straight line, and keeps room for a takeover, so this load is at its limit. That may be the fleet's cause too, and is not mended.

With 1,200 players and twelve servers on four cores, every turn kept T7, with 80 moves for lateness and 191 for balance among 96 shards. That is one run. A build on the same cores made everybody late for 12 s of it.

## On a fleet it was a storm

These are one run each, of two minutes, on shared VMs.

| | On time | Median | Moves for lateness; for balance | Logins refused |
| --- | --- | --- | --- | --- |
| 54,000 on 7 servers, `52066b37` | 99.5% | 6.8 ms | 46; 87, of 105 shards | 0 |
| 200,000 on 26 slower servers, `ff4fb5b0` | **80.5%** | 12.7 ms | **560; 1,014,** of 468 shards | 22,268 |
| The same with `balances_players = false` | 89.6% | 9.2 ms | None | 10,635 |
| That again, with the old naps | 82.0% | 10.7 ms | None | |

The fleet itself swings, but with moves the workers waited for a core for 25% of their time, against 13%. The log shows musical chairs. The first five servers to be emptied were bad ones. Their takers then had a fifth more players,
were late from load, and halved their limits in turn: 109 limits fell, while the usual lateness was 1 to 6%. **85% busy is no proof of room on such machines.** Limits were also lifted whenever half of the fleet was not calm, probation or not.

So a fleet in which a third break T1 now counts as noisy. There a worker must be late alone for 15 s, an eighth at most are limited, each waits a minute, and balance is four times as lax. A limit is lifted early only if half of the others are overloaded.
The next fleet still moved 668 shards, and [the rules below](#a-step-at-a-time) have replaced these. Of that run's refusals, 52,231 were `at_capacity` and 300 `overloaded`. So the cause is the measured limit, and not the network's, as we guessed below.

## A step at a time

### The model

`--story bad-machines --noise 1` has the noise of [those fleets](fleet-with-spares.md). In their run without moves, three quarters of the servers made 0.1 to 4% of inputs late by their own causes, and the rest 8 to 40%.
A machine stays as it is for 20 to 180 s, and has a few bad seconds about once a minute. Half of its cost is its players, and half is the peers and generators that it talks to. Lateness grows with the sixth power of that cost, since twice the players had made a bare imitation of our traffic about ten times as late.
So one foreign shard makes a worker three times as late, and an empty bad machine looks well. That is harsh, and a guess: no fleet has varied only one of these. Generators' own stalls are left out.

A run takes over a minute, so we chose the design in a throwaway model of 26 workers with no packets. It also had a mild case, with the second power. Each cell is the mean of 24 seeds of two minutes: the percent late, and the moves for each shard.

| Design | Harsh | Harsh, a quarter of the noise | Mild |
| --- | --- | --- | --- |
| No moves | 6.3; 0 | 1.58; 0 | 6.3; 0 |
| Empty a late worker into the better half, a shard each in 10 s, and keep it out for a minute | 10.2; 0.82 | 3.67; 0.80 | 4.2; 0.82 |
| Halve it instead | 6.8; 0.44 | 1.94; 0.39 | 4.3; 0.55 |
| The same, and keep it out for 10 s | 6.0; 0.55 | 1.68; 0.43 | 3.8; 0.66 |
| One shard, measure again, and bring it home; judged over 20 s | 4.9; 0.26 | 1.31; 0.21 | 4.4; 0.35 |
| The same with half of its shards | 5.1; 0.45 | 1.37; 0.41 | 4.0; 0.50 |
| **One shard, judged over 5 s, and 20 s of rest** | **4.7; 0.46** | **1.27; 0.44** | **3.9; 0.58** |

**We had meant to make moves few and decisive, with a slow return. That lost to no moves at all.** The first shard that leaves takes most of a machine's lateness with it, the last takes almost none, and each costs its taker the same.
Without the takers' pause, emptying was 22.6% late, with 4.6 moves a shard. With it, but with any shard coming back in place of the worker's own, it was 12.5% against 10.1%. Those three had 40 seeds. A follower was as good a taker as the best worker anywhere.

### In the simulator

These are seeds 0 to 3, with `--servers 14`. We tuned on the same four.

| | Late, % | Mean | Moves a shard |
| --- | --- | --- | --- |
| No moves | 13.4, 12.6, 6.2, 10.8 | 10.7 | 0 |
| The rules of `c917e6fb` | 21.1, 18.0, 12.2, 31.8 | 20.8 | 0.97 |
| Steps, with the old test for noise | 14.5, 10.4, 6.7, 12.3 | 11.0 | 1.17 |
| Noisy at once from a median of 0.2% | 12.3, 8.8, 7.6, 10.4 | 9.8 | 0.90 |
| And 4 s of patience, and no balance under 1.5 times the mean (`7820be32`) | 10.9, 8.3, 5.1, 9.1 | 8.3 | 0.34 |
| And steps and rests that double | 11.1, 10.0, 5.4, 11.8 | 9.6 | 0.33 |
| **Only the steps double** | 10.9, 8.9, 5.1, 9.6 | 8.6 | 0.36 |

The weak point is the first seconds of noise, in which the fleet still seems quiet and a bad machine is emptied. With ten servers and 25 timed seconds, `7820be32` was later than no moves in two seeds of four, one of them for that reason.

### On a fleet

200,000 players on 26 VMs of family 26, one run each, with the rules of `7820be32`. Nobody was refused.

| | On time | The worst server | Median | Moves for lateness; for balance |
| --- | --- | --- | --- | --- |
| With moves | 98.1% | 90.6% | 7.65 ms | 288; 563, of 468 shards |
| Without, some minutes later | 96.3% | 81.4% | 6.6 ms | None |

So moves halved the lateness, cost a millisecond, and were five times as many as in the model. That fleet was quieter than the model's, and counted as noisy only from 20 to about 110 s. Outside that time 37 workers were emptied, and balance evened their takers out, and then refilled them from anybody.
The same four servers were late again and again, one of them with few players, so it was nearer the mild case.

We then halved the threshold for noise and doubled its memory, let steps double, and held balance back in quiet fleets too. **No fleet of this size has run those three changes.**

A fresh seed also showed one cause of the slow server's relapses. Its sessions rose at once when shards came back, and its busy time 0.4 s later, so it took itself for recovered. A limit now rises only 1.5 s after the last shard came.

### T7 with these rules

**T7 held in none of six turns,** in two runs of `bad-machines` on `d747b4b0`, with twelve servers and 40,000 players. The VM's host was crowded, so they cannot be compared with the three runs above.

| The cores' wait for their host | On time | The worst server from 10 s into each turn | The longest pause | Logins refused at first |
| --- | --- | --- | --- | --- |
| 19% | 81.3% | 61, 20 and 64% | 1,576 ms, and 2.5 million inputs dropped | 7,662 |
| 5% | 96.3% | 89, 91 and 73% | 353 ms | 8,293 |

The second run shows a fault of the rule all the same. From the second turn on the fleet counted as noisy, so a server that was 74% late from load waited 4 s and gave a step, and needed 15 s to shed most of its players.
Only a worker that is *held up* for most of its time skips the steps. One that is that late for any cause should too. That is not built.

On that host `stalling_server` was wrong three times, with 48 to 62% on time at the worst server, and no shard moved. The generators of `slow_server` and `stall_backlog` did not keep up. On four quiet cores `stalling_server` was right in its one run, with the rules of `7820be32`.
Of 400 fresh seeds of the story without `--noise`, 5 failed, and 0 of those for a storm. Seeds 1033 and 1115 broke T7 beside a slow server, and are not traced.

## Wrong guesses

- **A late input is the worker's fault if its cause is.** With passes of 10 ms, as in the node's tests, every leader was late and every idle worker was not, so the shard went round. Over a hundred tests failed. Inputs now count only at a worker that is short of something.
- **Idle workers are examples.** With one shard behind policers on all servers, its leader alone seemed late. Links now count only if most of the others have players too.
- **Half of the others calm is enough.** With every server throttled to 98% of its need, some never feel it, and 2 of 300 seeds moved a shard. Load now needs two thirds calm, and mild lateness must last 3 s. Then 0 of 400 did.
- **What made a worker late before it shed players still counts.** A real server on a quarter of a core went from half of its players to none in 0.65 s.
- **Half is enough if it ends the lateness.** That server then ran 72% busy for 24 s, and was late again: 94.9% on time. A limited worker now sheds down to 65%.
- **A sudden round trip of 700 ms for all is a shared trouble.** It is a silence, and 11 seeds of the new story failed over, as they must. The story's lag now grows.
- **Three seconds are enough for a shard to stay.** While a lossy zone came and went, balance passed a shard with one player on four times in ten seconds. Leaving the order of its followers alone did not help. In an idle cluster it now stays for six.

## Troubles that all share

The story `shared` had eight. It now also has stalls, jitter, lag and stalled disks, which with those reach every condition but `other_rules`, `still_closed` and `draining`, and a store that takes no writes. The node's tests have that last one. No shard moved in 240 seeds.

## A worker that returns

It got shards only while it was calm, and on shared cores nobody is. One that has had under half its share now needs only time to spare and no queue, until it has nearly all of it.

## Admission

**A dip during a ramp.** A link that filled while players joined was taken for the network's limit. The level was then held for 30 s at a time, and the limit was kept for five minutes unless the load reached it again. `--onset dip` failed in 8 of 8 seeds behind a queue, and now passes in the 4 that the tests run.

| Change | Why |
| --- | --- |
| A queue must fill twice within 3 s | One that is held up for a moment is no limit |
| Tries come every 7 s for the first minute, and end at 2 ms of queue | A dip's end is found only by a try |
| A limit that was met once is dropped when the link is clear | Only one that is met again is kept for five minutes |

It has a price on a link that really is full. The first players were 98.9 to 99.9% on time behind a queue, where they had been 100%, in eight seeds each. Real links were not tried.
**Behind a policer the dip is not mended.** With the same rules, a dropped limit let in twice the capacity before the policer's burst was spent, and the first players were 94.9% on time. So a policer's limit keeps the old rules.

**The fleet's 13,445 refusals.** That run did not record their causes, so this is a reading. Five servers stopped admitting abruptly, all workers at once, for about five seconds, and they were not the latest servers. One passing queue during the ramp does just that: 3 s at level 6, and 2 s to come down.
The other candidate is a slow server's own limit. It is overruled if the fleet has room, but that needed two thirds of the workers calm, and none ejected for a second. It now needs half, and ejections do not count. The work of logins [still lowers the limit](../bugs/storm-lowers-limit.md).

## A slow server that blamed others

Of the five failed seeds above, 1033 and 1214 still failed. In both, a server that ran at 40% of its speed was 99% busy and made most of its inputs late, yet kept its players for 6 to 15 s.

| Fault | Mend |
| --- | --- |
| Its passes took 7 ms, and each ack waited in its socket for the end of one. It counted that wait against its followers, which moves nothing | The part of a wait that a pass explains is the worker's own |
| In seed 1163, the same passes made every round trip 7 ms long, so it blamed its link. That counts only in a shortage of network | A link is not blamed while a pass takes over 4 ms |
| In 1033 it took a shard while it was 84% busy, because the donor's capacity stood in for its own | The donor's capacity counts only for a taker that is at most 65% busy |
| In a noisy fleet, only a worker that was *held up* for most of 2 s skipped the steps | So does one that is that late for any cause |

The first and third together mended 1033 and 1214, and we did not try each alone. Of seeds 1000 to 1299, 1163 and 1067 then failed, and the second mend is for 1163.
In 1067, a bad server was called back early because another's players had nowhere to go. It was late again, and so was still on probation when the story ended. That is the rule, and the story's judge does not allow for it. Both are left as they are.
