# `blind-carrier`: a relay keeps to a follower that will not carry

Mended. If a relay could not reach a leader, and the first follower lacked the coordinator, its players waited although the second could have carried them.

## How it showed

The first follower misses one write of the placement, and a relay is then cut off from the leader. Its player got no state for 10.6 s, in the node's test cluster.

## Cause

A follower [carried](../decisions/carrying.md) only packets that named the very route that it knew. A relay asks only whether a worker answers its queries, which this one does.

## Fix

A follower also carries Inputs and Joins that name a later route, as long as it hears its leader. A packet has only the version's low byte, so later means by up to 127.

## Tests

The node's `detours::a_relay_that_cannot_reach_a_leader_goes_round_a_follower_that_lacks_the_coordinator_too` and `a_follower_that_has_missed_a_change_carries_a_login_and_its_player` failed before.

## Cost

A route that is over 128 versions old can pass for a later one. Its packets are then carried, and the leader corrects it.

## The attack

By reading, a packet with a later route is still opened first, keeps to the same limits, and passes no second carrier. With real processes, a relay was cut off from one server and from two, and every promise held. Nothing was found.
