# A limping server steps aside

**The problem.** A server that gets only a little of its CPU still sends heartbeats, so nobody deposes it. Its players wait for as long as that lasts.

**How we knew.** At [200,000 sessions](fleet.md#200000-on-42-vms), every dropped input was on the one server whose host took its cores. We guessed that it had
only made fillers too soon. To check, we put a real-time busy loop on one worker's core for 4 s: 6 servers, 20,000 sessions, bundled, on a Xeon VM.
It was worse than we had guessed. A session paused for **3.2 s**, which breaks T3, and no fault test of ours had anything between running and frozen.

## Options

| Option | |
| --- | --- |
| Hold fillers back for longer | Saves inputs, but the players still wait. We did add a small part: fillers wait twice as long while packets are left in the queue |
| Followers depose an owner whose log comes in bursts | They cannot tell a slow owner from a slow link or quiet players, and it would be a second failure detector. Not built |
| Weigh shards by the worker's measured speed | Needs many moves, each with a snapshot, from the worker that has least time for them. Not built |
| **The worker judges itself, and gives every shard to a follower** | Chosen. It is the path that a stalled disk already takes, and needs no snapshot |

The loop keeps the share of the last second in which its replies were late: passes over 20 ms apart, or a queue that has lasted 50 ms. Above 35% it is *limping*.
One stop counts for 100 ms at most, so a single long freeze does not count twice. It rests for 5 s, twice as long at each relapse up to 80 s, and for as long as its passes stay uneven.

**It must not turn overload into a cascade.** Each worker gossips how busy it is, and says 100% if it is crowded or uneven. A limping one stays if its server's share would take the others over 100%,
if fewer than two other servers are fit, or if a tenth of the workers are resting already. Of two that begin at once, the higher ID gives way. One that has recovered comes back early if half of the others run out of time or seats.

Our first version gossiped only whether a worker was crowded. That needs a queue, which bundles seldom show, so workers 90% busy looked like a refuge.
One run of four servers near their limit then had a p99 of 123 ms. We did not keep its logs, but a needless evacuation is the likely cause.

## Figures

One run each, at `ddcb924` and with the change. The busy loop takes the core for 20 to 75 ms at a time.

| What the worker is left | | Longest pause | Inputs dropped | Seconds under 99% on time |
| --- | --- | --- | --- | --- |
| about 30% | before | 277 ms | 0 | 5: all that it lasted |
| | after | 271 ms | 0 | 1 |
| about 15% | before | 3,153 ms | 141,956 | 4, and part of the next |
| | after | 382 ms | 0 | 1 |
| the lab's `starve` fault, for 5 s | before | 1,500 ms | 293 | 2, after which it was taken for dead |
| | after | 411 ms | 0 | 1 |

## The simulator then found an older bug

With a fault that lets a server run only for 10 ms at a time, 8 of 3,000 seeds broke T3, by up to 11 s (`sim --story within --faults limp,limp,rush,crash,pause,isolate,drain`).
A worker that wakes from a stop of over 80 ms excuses its peers for their silence. That also put its own resends off by 15 ms, and it was stopped again before then, every time.
So it never greeted a new follower, nor answered its heir's pull. Now only the blame is put off. 8,000 seeds pass, with a worst pause of 1.4 s.

With drains and bad links mixed in, one seed of 10,000 found another old one: an owner swapped a follower that had failed it lately for one that was draining, dropped that, and began again, ten times a second.

## Asleep, it looked well

The witness put eight spinning processes on one server's core. The server stepped aside, found its passes even again, took players back after 6 s, and was late for them too.
The scheduler favours a thread that mostly sleeps. So a resting worker now never naps, and sees the gaps that it would have with players. That costs no more than a busy worker does.

## Late a fifth of the time is bad enough

The witness also tried the shapes of a CPU quota: stopped for 120 ms in every 500, or 30 in every 130. Those never reached 35%, so the server kept its players, and a quarter of their inputs were late.
A lower threshold alone would evacuate a server for every hiccup and the queue that follows it. So there is a second average, over 3 s, in which a stop and its queue count for about 150 ms at most. Above 8% it limps too.
At 100 ms, a stop of 235 ms in every 1,235 was noticed only after T3's 3 s.

## A slow network is a limp too

In two minutes at 200,000 sessions, two servers' networks queued packets for seconds. Their passes stayed short, so neither limped. Followers took some of their shards; that made them the lightest
servers, and they were offered more. The worst pause was 2.9 s, with no fault of our making. Now a worker also counts as late while most of the links that it watches, to two servers or more, have had
no echo for 80 ms, and meanwhile it declines shards that are offered only to even out load. Before it believes that, and while it rests, it watches eight more. One slow path between two machines is still not acted on.

## The same gossip mended admission

A crowded worker used to refuse logins once it had been crowded for 0.9 s, if it had about the usual number of sessions. One slow core could so refuse players whom the fleet had room for.
Now it lets them in if it is itself on time and the others are under 85% busy.

The witness then saw logins refused while those playing were 99.99% on time, with 1,750 sessions on each surviving core. So we tried refusing only once a worker sheds for 4% of its time.
It lost. Offered 11,000 on six servers, 10,440 and 10,549 got in against 10,977 and 10,999, and the worst server was later in all four pairs of runs, there and at 20,000.
Both rules had already let in enough to miss T2, with 75% to 95% of inputs getting a fresh state. At that load a worker is full, however punctual shedding keeps it. The attempt was not kept.

## What a review found

An independent reader wrote six failing tests against the first version; they are in `crates/node/tests/behaviour/pressure.rs`. A crowded, uneven worker neither admitted nor refused, for ever.
A crowded one admitted while the others were 99% busy. A recovered one rested for 80 s beside two that were overloaded. Two that limped at once changed their minds 31 times in 3 s.
And a queue that was never long could put fillers off for ever. Every one was a rule with a way in and no way out.

A second reader found three more. A server that was missed came back early from every rest, 60 times in a minute; now it does so only once. Two slow followers made a healthy owner blame itself,
hence the eight more links. And with few `node.neighbours`, both the rest and the seats kept free assumed that the whole fleet would share the load.

**What it costs.** Overloaded on purpose, direct, on eight servers at `39e7708`, a worker stepped aside in two runs of six. Those were the worst two: 97.9% and 98.7% on time, where the other four had 99.1% to 99.6% and `ddcb924` 98.0% to 99.1%.
And on a fleet whose network was full, 16 servers with 200,000 relayed sessions, workers of four servers stepped aside 28 times in turn. We cannot tell whether that made it worse.

**What it does not do.** A server that is always half as fast as the rest will rest and return at growing intervals. Shards are not dealt by speed.
