# `zone-goes-deaf`: a zone that can send but not hear takes every replica of its shards

Mended.

## How it showed

Nine servers were in three zones. The zone with etcd's leader could send, but received nothing. In 4 of 12 runs, 16 to 48 of 144 shards ended with every replica in that zone.
They stalled for the whole cut. Once the zone died they needed `accept-loss`, and up to 96 of 270 players were told of a loss.

## Cause

A deaf leader found its followers silent, and replaced them with its neighbours. Its proposal still got out, and beat the followers' claims, which waited for etcd's election.

## Fix

A change that drops the last follower in another zone is proposed only once the lease has been renewed since it was planned. That takes an answer from the coordinator or from most members, which a deaf zone cannot get.
The lease's own rounds do the asking, so there is no new message or timer.

## Tests

In the node, `a_leader_that_can_send_but_not_hear_keeps_a_follower_in_another_zone` failed first, every time. `a_leader_that_hears_the_coordinator_goes_on_within_its_zone_when_the_others_die` keeps the rule from stalling a true survivor.
With real servers and etcd, the reproduction was right in 10 runs of 10.

## Cost

One round of questions, or 50 ms and a write to etcd, before a leader goes on within its own zone.

## What is left

With three zones or more, [the quorum](../decisions/quorum.md) has since made this rule needless. With two, a zone that loses all datagrams to and from the other, but still hears etcd, looks like a survivor. Its leaders race their followers' claims, and those that win have every replica there until the cut ends.
