# `api-misses-handover`: a server that had not heard of a handover could not reach that shard

Mended. A server that lacks the coordinator asks the others who leads each shard.

## How it showed

One server of four lost the coordinator, and a shard of the three others was handed over. A read of one of its players waited for 10 s at that server, and failed. The others answered it.
An [outage of etcd during a handover](handover-in-outage.md#what-is-left) could leave a server's map in the same state.

## Cause

The API found a shard's leader in its own server's map alone, and the old leader's refusal does not say who leads now.

## Fix

While it cannot reach the coordinator, a server asks every other for the leaders in its map, twice a second, and goes by the latest version of each placement. That only directs requests, and `/v1/locate`: a worker that does not lead still refuses.

To ask the shard's followers after a refusal would have missed an old leader that is dead or frozen, and so refuses nothing, and a shard that has moved on beyond its old followers.

## Tests

`a_server_that_has_not_heard_of_a_handover_can_still_read_that_shards_players`, in `testing/end-to-end/server/routing.rs`.

## Cost

During an outage of etcd, each server sends each other one two small requests a second. It takes up to 4 s to notice the outage, which a request's 10 s cover.

## What is left

A server cannot reach one that has joined, or moved to another address, since it lost the coordinator. It cannot talk to that one as a peer either.

## The attack

By reading, and by rerunning its test and that of [`handover-in-outage`](handover-in-outage.md) with real processes. Nothing broke.
A wrong leader that is heard of can only delay a request, since a worker answers only after a commit and a renewal of its lease. What was heard is dropped when the coordinator is back, and never overrules a later map.
The views and a `local` feed go by the server's own map, but only to ask which shards it leads itself.
