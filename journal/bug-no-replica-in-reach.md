# `no-replica-in-reach`: a player who can reach none of its shard's replicas waits

Open. It waits although it can reach another server, which can reach them all.

## How it shows

One player of ten is cut off from three servers of four, and those hold its shard. It gets no state for as long as that lasts.

## Cause

Only a follower [carries packets](carrying.md#what-is-left), since only a replica has the session's key with which to check them.

## Tests

The node's `known_issues::a_player_who_can_reach_only_a_server_without_its_shard_plays_on` is expected to fail.
