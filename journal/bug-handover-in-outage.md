# `handover-in-outage`: a handover that met an outage of etcd waited for its end

Mended.

## How it showed

etcd stopped for 6 s as a shard was being handed to a new server. That shard's players paused for all of it, with every server well.

## Cause

The claim fences the old leader, and the candidate served only once it had heard of a second write, which names it.

## Fix

It is the cure of [four-seeds.md](four-seeds.md#a-handover-that-an-outage-of-etcd-holds-up). A candidate that was a follower, the **heir**, and has waited 0.3 s to be named, becomes an **acting** leader (`node/src/replica/acting.rs`).

- **It commits only what the old leader holds too,** and one follower of each set that it has proposed. A takeover from the old replica set hears the old leader, or every follower and so the heir. A takeover from a new set hears the heir, or all of that set.
  Each finds every entry, and each fences somebody whom the heir needs. The recovery quorum is as it was.
- **It first renews its lease with evidence,** since a follower renews without. `accept-loss` goes by the smaller of the two leaders' majorities.
- **Its route has the version that would name it,** so clients and relays follow. The API asks the heir as soon as the claim is in the map.
- **It goes on proposing and fencing as a candidate does.** If it alone lacks etcd, its followers take over as before.

The old leader steps down when it hears of the claim, which the heir may not have. So it passes that news on.

## Tests

The node's `handovers` begin the outage in each pass of a handover, with each choice of who hears the last write. [The model check](model-check.md) lets a candidate save in this way, and breaks if the old leader is not needed or if an outsider may do it.
The simulator no longer shortens an outage that meets a handover.

## Cost

One more message between servers. The players pause for 0.3 s, and the shard then depends on both leaders until etcd is back. Its status is `moving` meanwhile.

## What is left

If the old leader is stopped during the outage, the shard waits for etcd, as after any other loss of a server that it needs. So does a handover that the heir has yet to claim, while the old leader plays on.
