# `handover-in-outage`: a handover that met an outage of etcd waited for its end

Mended.

## How it showed

etcd stopped for 6 s as a shard was being handed to a new server. That shard's players paused for all of it, with every server well.

## Cause

The claim fences the old leader, and the candidate served only once it had heard of a second write, which names it.

## Fix

It is the cure of [four-seeds.md](../decisions/four-seeds.md#a-handover-that-an-outage-of-etcd-holds-up). A candidate that was a follower, the **heir**, and has waited 0.3 s to be named, becomes an **acting** leader (`node/src/replica/acting.rs`).

- **It commits only what the old leader holds too,** and one follower of each set that it has proposed. A takeover from the old replica set hears the old leader, or every follower and so the heir. A takeover from a new set hears the heir, or all of that set.
  Each finds every entry, and each fences somebody whom the heir needs. The recovery quorum is as it was.
- **It first renews its lease with evidence,** since a follower renews without. `accept-loss` goes by the smallest majority of all who may be leading.
- **Its route has the version that would name it,** so clients and relays follow. The API asks the heir as soon as the claim is in the map.
- **It goes on proposing and fencing as a candidate does.** If it alone lacks etcd, its followers take over as before.

The old leader steps down when it hears of the claim, which the heir may not have. So it passes that news on.

## Tests

The node's `handovers` begin the outage in each pass of a handover, with each choice of who hears the last write. [The model check](../decisions/model-check.md) lets a candidate save in this way, and breaks if the old leader is not needed or if an outsider may do it.
The simulator no longer shortens an outage that meets a handover.

## Cost

One more message between servers. The players paused for 0.3 s, until [that wait was removed](../decisions/zones-at-peak.md#a-handover-waited-for-etcd), and the shard then depends on both leaders until etcd is back. Its status is `moving` meanwhile.

## What is left

If the old leader is stopped during the outage, the shard waits for etcd, as after any other loss of a server that it needs. So does a handover that the heir has yet to claim, while the old leader plays on.

A server whose map lacked the claim still asked the old leader, so its API could not reach that shard until etcd was back. With real processes, one read of eight waited so. [It now asks the others](api-misses-handover.md).

## The attack

A second reader found no loss, no second owner and no stall.

- **12,000 random runs** in the node's cluster, of three and five servers, began an outage within a handover. Then came freezes, one-way cuts, logins, restarts on kept, sealed, empty and old disks, etcd's coming and going for each server, and lost proposals that land late.
  `no_saved_move_is_lost_to_faults_that_strike_while_an_heir_acts` keeps 200 of them. A planted bug that does without the old leader fails about one in 130. A stall after two restarts is excused.
- **A loss that is accepted** at any of ten moments finds the heir silent: `an_heir_that_is_cut_off_with_the_old_leader_stops_before_their_loss_is_served`.
- **With real processes,** the old leader or the heir was killed and wiped while etcd was frozen, a second before its return. The worst pauses were 1.3 s and 1.2 s.

**One gap in the lease's argument is closed.** A rival's claim that lands late erases the heir's, while the heir plays on. `accept-loss` then went by the rival's majority, which may be the larger. It now allows for every follower once a claim has been displaced:
`an_accepted_loss_allows_for_the_lease_of_an_heir_whose_claim_was_displaced`. No run showed a fork, since the heir soon hears of new members from the old leader.
