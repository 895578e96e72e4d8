# `no-replica-in-reach`: a player who can reach none of its shard's replicas waits

Partly mended. It waited although it could reach another server, which could reach them all. It now plays on, but one lost packet can still take its pause beyond 2 s.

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

## The attack

With real processes, ten of the project's own clients were cut off from three servers of four, in each way. The longest pause was 2.1 s, and 1.72 s with all the mends below.
With five servers of two workers, whole states of the largest size, and a stop, a crash and a freeze during the cut, every promise held.

| Hole | Mend | Test in the node's `strangers`, which failed before |
| --- | --- | --- |
| A new token began the login again at the endpoints that were out of reach. Those clients get one every 3 s | It goes on from where it was | `a_new_token_does_not_send_a_login_back_to_endpoints_that_it_has_tried` |
| After one lost packet, or a second Challenge, it went round those endpoints again too: 2.26 s | An endpoint that has carried a Challenge gets a second try | `one_lost_welcome_does_not_send_a_login_back_to_endpoints_that_it_has_tried` |
| A Redirect in the login's first 250 ms sent it round them as well | A leader that left the connection waiting is not waited for again | `a_login_does_not_wait_again_for_a_leader_that_its_connection_has_waited_for` |
| Replays of any Notice with a route put the login off from 1 s to 4 s | A route names the packet that it answers, in its nonce, and an old one is no sign of life. Such a nonce has 64 random bits | `replayed_routes_do_not_hold_up_a_player_who_can_reach_no_replica` |
| If a Welcome was lost, and repeated by way of another server, that server never got the key | The Welcome's own carrier gets it | `a_welcome_that_is_repeated_by_another_way_is_good_for_that_way` |

In the node's test cluster, these held for such a guest: a kick, a second login, a crash of its leader or a follower, a restart of its leader or its carrier, and Joins of version 4. The longest pause was 1.6 s.
By reading, a tick that a cheat names cannot upset its carrier. A carrier keeps a guest's key until the next epoch or the slot's next guest, but uses it for only 2 s.

There is little to spare for a long round trip. And a stranger [can still keep such a login out](bug-outrun-behind-a-cut.md#what-is-left).

A second attack lost each of the login's packets in turn, and [found what is left](#what-is-left). Behind NATs that show each server another port or host, the pause was 1.7 s, and 2.5 s if the first carrier's Welcomes were all lost.
Replays of all that the player had heard, but for states, and forged Resets cost it nothing. By reading, a route's nonce keeps its kind and 64 random bits, and the longer tags leave each answer smaller than its request.

## What is left

A server gets a second try only once it has brought a Challenge. If that Challenge, the Redirect before it, or the Join for either is lost, the login goes round the replicas again: up to 2.3 s in the node's test cluster.
`strangers::no_one_lost_packet_makes_a_player_who_can_reach_no_replica_wait_too_long` is expected to fail. A lost first Join looks just like a cut, so a mend must try the endpoints faster, or in another order. None has been tried.
