# Near the limit, do no harm

## The problem

Slowing down in place worked. What still collapsed was caused by our own reactions. A late server handed its players to servers that were nearly as full:
with 400,000 players on eight VMs, 50 shards were ejected, and after a kill the inputs applied fell from 40 to 27 million a second. Admission was a ratchet,
which let in 605,000 where 320,000 could be served. A player who was not heard cost three steps a tick. And a slowed client sent each input five times, which starved replication.

[The runs](../../reports/near-the-limit.md) have every figure. They are on four servers, since a machine with eight cores holds no more beside its generators.

## Who may hand over

| Rule | What happened |
| --- | --- |
| Eject a worker that is late again and again (`34221ac`) | `throttle-in-98` ejected a server in three runs of three, and paused up to 2,681 ms. `throttle-cpu-75` moved 31 and 82 shards in two runs of three |
| Eject at the top level at once | 7 of 500 seeds of the shortage story moved a shard while all were short. One server always gets there first, while the others still look calm |
| Eject only after a second at the top level, over 100 ms behind | 2 of 500 seeds failed, for the two reasons below. But a server that is stopped for 60 ms in every 70 empties its queue each time, and would never hand over |
| **The same, or stopped for most of a second** | No shard moved in 63 trials with all servers throttled. `starve` and `throttle-one-cpu` still hand over, with pauses of 600 to 960 ms |

The smaller design won, and exile became one more cause of the same stepping aside. Either way a shard goes only to a worker with room, unless its leader cannot serve at all.
The price is that a server with a narrow link keeps its players until balance moves them, with pauses of about 95 ms meanwhile.

The two seeds taught us that **a worker under a CPU quota looks calm**: it has time left between its stops. Calm now needs an interval with no stop. The other seed was our own doing, as follows.

## Balance

Balance compared a worker's own load with gossip from before the last move. It now waits until gossip accounts for every shard exactly once. So that a few players move nothing,
an empty shard has a weight too. That took four tries:

1. A fixed weight, of 500 sessions for each worker. In the simulator a worker carries ten, so one was left 93% busy beside one at 13%.
2. A quarter of the measured capacity. An idle worker measures that far too low, so twenty players moved shards again.
3. The fixed weight until some worker is half full, and none after that. With the small difference below, about 1 in 200 seeds of the shortage story then moved a shard just after the shortage began.
4. The same from a quarter full, with no such difference once the cluster is in use. This stayed. We changed both at once, so we do not know which mattered.

On an idle cluster, a difference of two empty shards is also left alone. Before that, each shard that was forced to move was moved again at once, which tripped the simulator's guard against flapping in 3 of 100,000 seeds.
We first tried to doubt a lone player's complaints once three workers had stepped aside. An honest player then paused for 2.26 s, so we took that back.
One player who was alone on its worker could then still make it step aside, and then the next. Seed 64425 did so six times in 12 s. [Flap damping](flap-damping.md) has since mended that.

## Admission

It goes by an average of ten seconds, in which an interval counts by the fourth power of its sessions. That follows a storm of logins at once, and ignores a lucky moment.
Whoever left within the last minute is in the shard's log, and is let in beyond the reserve. A login used to be ignored for as long as room came and went, so a fifth of a surge got no answer within 2 s. Its own wait now counts too.

That was not enough. On six servers, with a capacity through a kill of about 17,000 bundled or 5,400 direct:

| Design | Bundled: admitted | Direct: admitted | Verdict |
| --- | --- | --- | --- |
| Survivors may be 85% busy | 22,500, creeping to 24,200 | | Missed T1. The average forgets the cost of the logins slowly, so the limit rose for 20 s |
| 80%, and a limit that rises only by 15% once players are turned away | 23,100 | 4,700 | No creep, but bundled still missed T1 at one server, and direct was held back |
| **85%, the same rule, and 330 ns an input kept back for a takeover** | 16,100 to 19,800 | 4,500 to 5,000 | T1 held in six runs of six |

No one share suits both paths. A takeover costs by the session, and bundling makes a session cheap in every other way.

## The pause at a kill

Suspicion takes most of it, so we shortened that from 250 to 220 ms. At 70% of capacity the pause is then 269 to 339 ms. We went no lower, because 120 ms once deposed a live server, and shared hosts stall for over 100 ms now and then.

## The incoming link

With fewer repeats, `throttle-in-kill` still paused 2.8 s. We guessed at the copies after the kill, and were wrong: the floor itself was too high. [Checked replays](checked-replays.md) had added
8 bytes of digests to each input's replication, which slowing down could not shrink. A batch is applied whole, so one digest for each session in it is enough. With that the pause was 480 to 530 ms,
and `throttle-in-50` went from a pause of 12.8 s to one of 124 ms.

One later run collapsed again, on a machine whose host took 28%. Its stalls had looked to the clients like bursts of loss, so they repeated everything. We tried sending each input twice whatever the link has done (`90bdcee`).
That was worse: `throttle-in-homes` dropped about 5,000 inputs where it had dropped 200, and `throttle-in-kill` paused over 1.1 s in 11 runs of 14, and over 2 s in three. We took it back. [The owner now tells of bursts](poor-links.md), which mended the collapse.
An owner that slows its sessions does now wait longer before it fills.

## The inputs that poor links lose across a throttle

The lab counts some inputs as dropped across any throttle on home and mobile links, even one of 300% of need. We printed each of 139, in a run with no fault at all:

| Which | About | Why |
| --- | --- | --- |
| The link held it for 230 to 440 ms | Half | That is longer than the grace that is left, so S11 demands a filler. The lab excuses only a hold of 250 ms beyond a *slow round trip*, which on a mobile link is up to 610 ms |
| The first inputs after a login | Half | The first state was lost, or overtook the Welcome, and the player's time was running. The second cause is mended |

[A later look](poor-links.md) mended most of this, and replaced the check. At the time, we wrote:

So the check asks for what S11 forbids. We found no rule that excuses just these and is as strict otherwise, and a longer grace would weaken S11. **The check stands, and the `throttle-*-homes` scenarios fail it,** with 100 to 300 inputs of 9 million.

An independent check found one real cause besides. A player who logs in anew during a shortage, to a session that is still playing, is left with up to 234 ticks of credit. It cannot make so many inputs at once, and loses 3 to 27. That is not mended.
