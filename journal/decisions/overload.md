# One controller for overload

## The problem, and how we knew

With every link 2% too narrow and nothing crashed, `087c4b6` froze players for 11 s. It had 35 mechanisms for overload, each added for one
incident, and no test could see them interact: the simulator's passes cost nothing, its links had no rate, and the pressure that a worker felt was scripted.

So the first change was to the simulator (`68a448f`): cores with a quota, links with a rate and a queue of 300 ms, and the real sensors.
On the old logic, `sim --story shortage --seeds 0..200` failed **107 seeds**. Most moved shards between servers that were all equally short;
28 paused or dropped inputs, the worst pause being 4.6 s. The new design's first draft failed 3.

## What was chosen, and what else was considered

**Who slows the clients down.** A server that only drops packets saves CPU but no network. A client that only watches its own delay needs no
signal, reacts within a round trip and covers every bottleneck, a relay's too. But on paper it cannot get far enough: replies span the whole
delay, so with a standing queue it reaches about 68% of the usual bytes, and only with 100 ms of queue. Telling clients a pace reaches 58% with no queue.
We kept both. The client's reflex bounds the queue while the level climbs, which is what lets the level be a plain counter that moves by one.
With the pace taken out and the client's old threshold put back (the planted bug `lateness-adds-bytes`), 32 of 96 seeds fail.

**Dropping packets, or only replies.** The old worker dropped odd-numbered packets, and the wire format had to know that rule, so that a goodbye or
a path proof was never odd. Most of an input's cost is its reply. Now every packet is opened and stepped, and only replies are merged.

**Resending.** A timer cannot tell slow from lost, whatever its estimate. But our links are in order, so the receiver can: a gap is a certain loss.
Only a reported gap sends bytes again, and a timeout sends an empty message to draw the report.

**Permits in etcd** for ejection were proposed. We did not build them: an ejection needs a calm fleet, which already bounds how many can be outliers,
and a tie is broken by ID. It would also have made a slow network wait for the coordinator.

**Balance only to followers.** The old balance copied a shard to its taker and asked afterwards. Now leadership goes only where the shard already is,
and evening out the followers, through the one budget, is a separate and slower matter.

## What failed, and our wrong guesses

- **A worker that is 99% busy has no standing queue.** Three seeds ejected one server onto others that were just coping. Calm now needs time to spare.
- **The least of two samples is not a least.** With 20 ms of jitter, idle workers reached level 5. The links' delay now looks back over at least 32 samples.
- **A client's least round trip must be forgotten.** After a change from 2 ms to 200 ms of path, a client backed off for good. The least now creeps up, except while the owner says that it is overloaded.
- **Probing later looked free.** Going from 120 ms to 200 ms broke the detection of a leader that cannot hear its players: the first fillers arrived
  before the complaints had lasted long enough, and silenced them. Probes now wait for 120 ms plus the client's own gap.
- **Balance by measured load moved shards in a shortage of 2%,** because one server's quota ran out a little sooner than the others'. Only half a minute of being slower counts now.
- **"Only when the fleet is calm" was too strict.** On real processes near capacity, a server left 15% of its CPU stayed, and its players paused for 6 s.
  Our first cure, a threshold on the delay, made the successors of a crashed server eject themselves while they caught up (16 of 300 seeds).
  What tells the two apart is having tried everything: a worker at the top level that is still far behind.
- **Resending only on a gap made copies crawl on links that reorder,** which drop what was overtaken: about 1 seed in 1,000 stayed unprotected for over 10 s.
  The old code had hidden this by resending every 15 ms. A link that has reordered now waits a moment for a gap to fill.
- **During a rush of logins every worker took itself for the fullest,** since the others' gossip is a moment old: 24 to 62 moves in a run with no fault. It now compares its own load of a moment ago.

## Smaller replies brought the collapse back

After replies became codes of steps ([fewer bytes](fewer-bytes.md)), we ran the throttles again. With bundled traffic and 75% of the outgoing bandwidth,
the cluster collapsed in every run: pauses of 14 s and more, and thousands of players logged out. The same trial had passed before that change, and
direct traffic still did, which is also why the simulator saw nothing: its clients are direct.

A delta was bounded by the bytes that change, however many ticks it spanned. A list of step codes grows with every unconfirmed tick. A reply waits in a
throttled server's queue, and so do the entry and the ack that it depends on, so 300 ms of queue can mean 90 ticks repeated in each reply. Pacing saves the
headers, and in bundled traffic those are no longer enough to pay for the repeats. This explanation is from arithmetic and from the cure's effect; we did not record the replies' sizes.

**Our first cure was to answer less often:** a slowed session waited for twice the span that its reply would repeat, up to 500 ms. That mended the outgoing
shortage (pauses of 386, 395 and 600 ms), and broke the incoming one, which we had not thought to touch: 12 to 14 s where there had been under 200 ms.
The likely reason is that a client that hears nothing sends padded probes to every replica, and repeats its own inputs for longer. Silence is itself a load.

**The cure that we kept is to answer as often, and say less.** A slowed session is told only the steps since its last reply. After a lost reply its client
can use none of those, so it stops confirming, and the server then repeats everything. That cost one more constant, the longest wait for the repeat.
[The report](../../reports/shortages.md) has all three versions.

Clients still repeat every unconfirmed input, at 4.4 bytes for each tick of delay. The same cure for that direction needs a change to the packet, and is not built.

## How full admission lets a worker become

At 95% after a crash, admission let in about a tenth too many: 5,582 direct sessions got fresh states for only 92.7% of inputs, and 24,389 bundled ones were 56% on time
after a kill. The figure is now 85%. That is a guess from those two runs, and it errs the other way on a noisy machine, where 3,337 of 3,600 sessions were let in.

Admission also refuses players on workers that have 15 sessions and are late only because their machine is busy. Fault tests that share cores sometimes fail T5 that way.
We tried a floor of 50 sessions (`4fd079a`) and took it back: two tests require that a worker with no time refuses, however few its players. This is not mended.

## What the simulator does not test

Its shortages, limps and rushes let every player in, because the scripted pressure that they replaced refused nobody either. So no simulated overload
exercises the default admission. Only the lab's trials do.

## Judging a reply whose base was lost

With news-only replies, an honest client can receive steps that start from a state it never saw. Both checkers took that for a fault. They now replay the sent inputs up to that base,
but only for a reply that asks for a slower pace and follows no filler or command. Our first version picked the first rival payload that the steps fitted, and 5 seeds of 100,000 then failed.
Steps can fit several rivals, so such a reply is now checked, and settles nothing. One seed of `0..100000` still fails: in 44485 the rivals are too many to try, and one state goes unchecked.

Readers who did not write the change found that the first versions allowed a gap to any session, which was then narrowed. Three of their findings are open. Neither checker has a test with a forged gap.
The witness does not count gaps that no later reply covers. And the wait before a repeat grows faster than the clock while a client is stuck, so in practice it is always the longest.

All of this has since gone. A slowed session [is sent digests](told-commands.md#digests-for-slowed-sessions), no reply has a gap, and the witness has a test with a forged one.
Simulated overloads use the real admission again.
