# `blind-carrier`: a relay keeps to a follower that will not carry

Open. If a relay cannot reach a leader, and the first follower lacks the coordinator, its players can wait although the second could carry them.

## How it shows

The first follower misses one write of the placement, and a relay is then cut off from the leader. Its player got no state for 10.6 s, in the node's test cluster.

## Cause

A follower [carries](carrying.md#what-is-left) only packets that name the very route that it knows. A relay asks only whether a worker answers its queries, which this one does.

The next thing to try is to carry packets that name a later route too, as long as the follower hears its leader.

## Tests

The node's `carrying::a_relay_that_cannot_reach_a_leader_goes_round_a_follower_that_lacks_the_coordinator_too` is expected to fail.
