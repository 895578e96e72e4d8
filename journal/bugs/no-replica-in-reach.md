# `no-replica-in-reach`: a player who can reach none of its shard's replicas waits

Mended. It waited although it could reach another server, which could reach them all.

## How it showed

One player of ten is cut off from three servers of four, and those hold its shard. It got no state for as long as that lasted.

## Cause

Only a follower [carried packets](../decisions/carrying.md), since only a replica has the session's key with which to check them.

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

A second attack lost each of the login's packets in turn, and [found one more hole](#one-lost-packet). Behind NATs that show each server another port or host, the pause was 1.7 s, and 2.5 s if the first carrier's Welcomes were all lost.
Replays of all that the player had heard, but for states, and forged Resets cost it nothing. By reading, a route's nonce keeps its kind and 64 random bits, and the longer tags leave each answer smaller than its request.

## One lost packet

If the first Join to the server within reach was lost, or its answer, the login went round the replicas again: 2.3 s in the node's test cluster, and 2.4 s in the schedule `no-replica-in-reach` of [the check of the promises](../../reports/promises/05-a1cacbb.md).
A login cannot begin much sooner, since it replaces the connection, and every slow failover would end in a storm of them.

But a Join with the connection's own attempt replaces nothing, and its Welcome already gives the carrier the key. So after 500 ms the client [sends those](../../docs/protocol/protocol.md#by-way-of-another-server), only to the servers that it is not probing. No server has changed, and no byte of the protocol.

In the node's `strangers`, `no_one_lost_packet_makes_a_player_who_can_reach_no_replica_wait_too_long` failed before. Others show a pause of under 1 s with no login, and that a replaced client cannot come back in this way.

The first rerun of that schedule still broke T3, with 2.9 s in seed 12411. There, servers have two workers, so six endpoints are out of reach, and a new token comes every 3 s with its endpoints in a new order.
By its times, one Join in 150 ms had not come to the right one before the login began, and then a new token sent that login round again. So up to three are now asked in that time, and a login keeps its order. Two more tests in `strangers` show each of those, and failed before.

The schedule then held in both seeds that had broken it, with 1.7 s at most.

It costs up to 25 Joins a second from each client that has heard nothing for 500 ms, beside its 30 or more Probes. That falls to 8 once the leader has answered one, and to 2.5 after a second. An answer may add two more. Clients must be rebuilt to get it.

## A crash during a lasting cut

The simulator's `--then-crash` used to end a cut from two servers before the crash. It now lets that last too, and `--faults cut-players-from-two` then broke T3 in 7 of 1,500 seeds, with up to 2.8 s. With these mends it breaks it in none.

| Hole | Mend | Test in the node, which failed before |
| --- | --- | --- |
| Seed 9: on a link that loses bursts, a Challenge cancels a login, since the owner would have reset a closed connection. But a carrier passes nothing on for one, so no Reset came | Only a Challenge on the direct path does so | `detours::a_carriers_challenge_does_not_pass_for_a_sign_that_the_old_connection_lives` |
| Seed 424 and five more: on a path of under 2 ms, the Join that follows a Redirect is dropped as too soon. The next one named the old route again, or came a round later | A connection keeps each endpoint's version, and a login gives that endpoint a second try | `strangers::a_join_that_follows_a_redirect_too_soon_costs_no_round_of_the_endpoints` |

## The attack on finding a carrier

| Hole | Mend | Test in the node, which failed before |
| --- | --- | --- |
| The first hole above was still there for a relayed client whose relay is being carried, since it cannot tell | Behind a relay, a Challenge cancels a login only within 4 s of the owner's last answer, when the session cannot have timed out | `detours::a_challenge_by_way_of_a_relay_does_not_pass_for_a_sign_that_the_old_connection_lives` |
| No login uses up the cookie of a repeated Join. So for 5 s a stranger could replay one, and log in a player who had said goodbye, whose time then ran on. The spare cookies of a login on a long path always allowed the same | A leader remembers when it closed each connection, for as long as a cookie lives, and takes no cookie from before that | `strangers::replays_of_the_joins_that_found_a_carrier_do_not_log_in_a_player_who_has_left`, and `replays_of_a_slow_logins_later_joins_do_not_log_in_a_player_who_has_left` |

That memory takes some 30 bytes for each connection closed lately. A login whose Challenge came before the last connection was closed takes one more round trip.
That was then read by someone else, and not run. Every end of a quarantine voids the cookies. A login that is refused for want of room uses none up either, so a replay within 5 s could make it once there is room, as a late copy would. It cannot replace a later login.

By reading, a late repeated Join cannot replace a later login, since its cookie is older, and a client takes a carrier only from a Welcome with its own stamp.
A crowd's repeated Joins count against the leader's limits on logins. What that costs a storm of logins at a leader that is silent for over 500 ms has not been measured.

A later attack found that a quarantine closed a connection without voiding its cookies. After a release within those 5 s, a replay logged the player in. It now voids them: `strangers::nor_do_they_log_in_one_whose_quarantine_has_ended` failed before.
The attack on that found the same of a login that was refused during the quarantine. So a release now voids the player's cookies too: `nor_do_those_of_a_login_that_was_refused_during_the_quarantine` failed before. A login that straddles a release takes one more round trip.
After a new era, such replays logged nobody in. With real processes, the players of carried relays lost their own links for 4.2, 5.2 and 5.7 s, and every promise held.

## A Welcome that comes too late

In seed 14107 of that schedule, [the project's client paused for 2.075 s](../../reports/promises/06-eaa9f39.md). The record has no packets, but its times fit this: the repeated Joins had found no carrier after a second, on busy cores, and the login that then began took 1.1 s.
With two workers on a server it may have seven endpoints, and it forgot which of them had just brought a Challenge. It now begins with that one, which costs nothing. Clients must be rebuilt to get it.

The node's `detours::a_login_begins_with_the_server_that_was_about_to_carry_its_connection` failed before, with 2.02 s, and now pauses for 1.25 s at most.

A later attack, with four real servers of two workers and only one within reach, found a pause of 1.6 s at most. With five servers it found [`unnamed-server`](unnamed-server.md).

Seed 14107 then held on calm cores, with 1.6 s. On overloaded ones it had failed again, with 2.1 and 3.8 s, but only for the check's own clients.
By reading, the longer was a new route: that client then refuses the challenges of a carrier that is no follower, and waits 4 s. The project's client answers them, which the protocol's page now says. The check's client does not yet follow that.
