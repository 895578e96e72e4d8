# One policy for stepping aside

## The problem

A worker had five ways to step aside: ejection, the watch on loss, the disk's probation, the watch on the store, and other rules. Three had back-offs of their own, and each guarded differently against emptying the fleet.
None knew of zones. A zone that lost 30% of its packets caused 585 moves in 25 s, since each of its servers had clean links to its neighbours. One that flapped caused 300, since nothing remembered that it had been away.

Complaints could move a shard too. To keep cheats from abusing that took hearsay, disbelief, shared trouble, [flap damping](flap-damping.md), a penalty that travelled with each offer, and echoes of stalls.

## The design

Sensors only say whether this worker has a trouble that the others have not. `health/outlier.rs` has one table of patience and probation, one back-off and one cap: half of the servers that are up, the gravest causes first.

- **Links within a failure domain show nothing.** Neither loss nor isolation is judged by them. So a sick zone finds itself sick, by the code that a sick server uses.
- **Isolation is a cause like the others.** A worker that was cut off and has lost its shards takes none for 5 s, and each further cut starts that again.
- **Complaints move nothing.** Carrying serves those players. A worker steps aside only when most of its players, and five at least, have been carried for 600 ms. That a follower reaches them proves that the fault is not theirs, so no comparison with other servers is needed.

We meant to unify the test of "only me?" as well, by gossiping each worker's symptoms. We did not, because the evidence differs in kind: accusers with clean links for loss, a calm fleet for slowness, a majority for the store.
Other rules also keep their own limit of one server, so that a rolling upgrade does not leave the last old servers with every player.

## What went wrong

- The first version counted only echoes from other zones for the check after a freeze too. A leader whose one voter was cut off for a second then doubted its map, and stayed silent for as long as etcd was away. `a_follower_in_the_leaders_zone_saves_nothing` caught it. The two now have separate clocks.
- A worker that is cut off sees no fit server, so the cap would cancel its probation just when it is needed. The cap is applied only once gossip has had time to reach it.
- With real servers, a lossy zone's shards still moved up to 13 times. PostgreSQL's primary was in that zone, so the store failed one healthy worker after another, and each took itself for the only one: 262 moves. They also pushed a lossy server back in, since the cap went by IDs alone.
  Now the cap goes by cause first, and a worker blames itself for the store only if over two thirds of the workers in other domains reach it, and lose no packets. The simulator had missed this, since its store is in no zone.
  Our first mend asked that those be fit as well. Then one server on probation kept another of three from stepping aside, which broke S11 in 1 seed of 300. To ask only that the store saves for them left 59 moves.
- In 2 of 2,500 seeds, a zone that flapped twice a second moved one shard up to 7 times. Both followers were in that zone, agreed that the leader was lost, and deposed it. A claimant had only to have heard from outside within 240 ms, which is true at 220 ms of any cut. It is now 120 ms.
  A leader's probation also begins after a cut that is just long enough to depose it.

## What the moves had hidden

A carried player in a small shard paused for about 130 ms now and then. Its carrier expanded the 8-bit tick of each short header near its own copy of the session, and a follower's backlog can be 255 ticks long.
Until now a lone player's shard had moved before that showed. The carrier now remembers the last tick that the client confirmed, as it already did for guests.

## What it costs

A client that cannot follow a challenge from a follower now waits until a cut ends. Every client of the SDK can.
