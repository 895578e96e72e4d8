# Placement without a planner

**The problem.** Something must choose followers, spread a new cluster, move load off a busy
server and drain one, and it must not flap when a link is bad.

**The starting design** had one planner. Working it through on paper, it kept growing. It needs an
election. Every server must report every shard's load to it. Its wishes need keys of their own in
etcd, or they race with failovers. And one bad link between the planner and a server makes each
think the other dead, so they take the role from each other for ever. Curing that needs gossip. Once
there is gossip, the planner has nothing left to do.

**Chosen.** Each worker gossips about 15 bytes on itself, and plans only for the shards that it owns.

- **Followers** come from a circle of at most eight peers on a ring of servers, used evenly. Circles
  are mutual, so acks ride on log datagrams that were going that way anyway. Each of a server's
  workers takes another stretch of the ring, so the server's death spreads widely.
- **Load** moves by diffusion. A worker more than 7% above the mean offers a shard to one of the
  lightest. The known danger is a herd: many donors pick the same idle worker from stale gossip. So the
  *receiver* has the last word, since only it knows its load, and declines a move that would not even
  the two out.
- **Being unfit** (draining, a bad disk, cut off from players) is a worker's own verdict. It then
  offers everything.

No choice here can be unsafe, since each ends in the same compare-and-set and takeover as a crash.
etcd sees no write at all while nothing changes.

**Players cannot force a failover.** Followers pass clients' complaints to the owner, and only the
owner acts on them: when more than half of its players complain for 250 ms, it hands its shards
over, which loses nothing. Of several that hear complaints at once, one does so. It waits twice as long each time
before it takes players again. This was the hardest part to get right: see [the simulator](simulator.md#the-long-run).

**What it costs.** Balance is by sessions, not by measured CPU; every playing session costs about
the same, so the two agree unless machines differ. Two workers of one server cannot trade a shard
directly, because no two replicas may share a server; load between them evens out by way of others.
