# Moving players off a bad machine

## The problem

A server that stalled twice a second kept all its players, 97% on time. One that was twice as slow kept them for 19 to 28 s, at 44 to 92%. [On a fleet](where-the-time-goes.md), four servers of twenty had 54% of the late inputs,
and three fifths of all lateness lay on paths that the server itself cannot see. Balance weighed busy time over 30 s, and ejection needed a second at the top level of overload. Neither looked at lateness.
An [earlier ejection for lateness](no-ejection-for-lateness.md) had caused a collapse.

[The guide](../../docs/bad-machines.md) has the rules. This page has the reasons.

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
**No fleet has run these rules.** Of that run's refusals, 52,231 were `at_capacity` and 300 `overloaded`. So the cause is the measured limit, and not the network's, as we guessed below.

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
