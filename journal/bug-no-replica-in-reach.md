# `no-replica-in-reach`: a player who can reach none of its shard's replicas waits

Mended. It waited although it could reach another server, which could reach them all.

## How it showed

One player of ten is cut off from three servers of four, and those hold its shard. It got no state for as long as that lasted.

## Cause

Only a follower [carried packets](carrying.md), since only a replica has the session's key with which to check them.

## Fix

After a second, such a client logs in again, at every endpoint of its token. Any worker can check a Join, so any now carries one that asks for it.
The leader adds that worker to the Welcome's route, and gives it the connection's key, twice a second for as long as it is the carrier. The worker then does for that *guest* all that a follower does, within the same limits, and still carries nothing that it cannot open.
It stops 2 s after the leader's last word, so that an account cannot collect shares.

With only the way up cut, the states that tell of fillers kept the client from logging in until its session was closed. They no longer do.

## Tests

The node's `detours::a_player_who_can_reach_only_a_server_without_its_shard_plays_on` failed before. The two after it cover each kind of cut, a new route, a new port, the way back and strangers' packets.
One in `outrunning` has a stranger outrun such a player.

## Cost

The protocol between servers has one more message, and a server without the shard learns its guests' keys. The pause is a second and a login, in which each endpoint that is out of reach takes up to 180 ms.
A new leader costs the same again. The server within reach must be among the token's endpoints, and a relay turns only to followers.
