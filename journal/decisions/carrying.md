# Carrying the packets of players who cannot reach their leader

## The problem

The only answer to such a cut was to count complaints and move whole shards. That cannot help a minority, or a login, and every rule that kept cheats from
moving shards also kept some honest players waiting. Five bugs came of it, from [`minority-cut`](../bugs/minority-cut.md) to [`cut-in-a-shortage`](../bugs/cut-in-a-shortage.md).

## The design

A follower passes the sealed packets on. [The guide](../../docs/internals/carrying.md) has the steps.

- **The carrier is part of the player's address,** as a relay's connection ID is. So the challenge, the defence against copied packets and the limit on moves apply unchanged.
- **The carrier is not replicated.** No format on disk changes, and a new leader tries the direct path first.
- **Only followers carry,** since they hold the connection's key. They open each packet first, so a stranger can put nothing on the servers' links.
- **The leader invites, by a challenge through the follower.** That proves the whole way back before the client turns. Carrying the probe itself would fail when only the way down is cut: the direct packets overtake it, and it counts as a replay.
- **A login asks to be carried.** If followers carried every Join, each login would race two handshakes.
- **Handovers stay.** A server that most players cannot reach should not lead, and older clients have no other help. A player who stays carried counts as complaining, but no longer depends on being believed.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| A cookie can be bound to the carrier, as a path proof is | A login that the leader had put off got a new cookie from each endpoint in turn, so its wait never ended and it was never refused |
| A follower can count a carried Join with a cookie as a first request | It came within 10 ms of the first, and was dropped every time |
| A client that hears states is heard | With only the way up cut, the states that tell of fillers kept it from probing |
| A client needs to know only its route | A new leader first names one follower. A player who could reach neither heard of no later route |
| The simulator can watch nonces as packets leave a server | Carried states leave out of order. It now watches them as the leader makes them |

## The attack

A reader who wrote none of it found two holes. Both are mended, each with a test that failed before.

| Hole | Mend |
| --- | --- |
| A stranger who outran a carried player's packets drew its replies away, and kept them. The follower dropped the originals as replays, so the leader never saw that the client had stayed | It carries a duplicate from the session's present or last address, once for each number. `outrunning_a_carried_player_draws_no_more_replies_than_outrunning_a_direct_one` |
| A Join with any cookie, which asked to be carried, had a rate limit of its own. So one account got 1,000 a second where `SECURITY.md` said 500 | They share one. `asking_to_be_carried_does_not_double_an_accounts_share_of_the_rate_limit` |

In the node's test cluster, no pause exceeded 1.1 s with any of these beside the cut: the coordinator down, any one server without it, a follower dead or restarted, a link cut one way between a carrier and the leader,
250 ms more to the player, 80 ms more each way between servers, or all servers short of time. A direct path that lost up to 95% did no worse. Nothing was carried in a cluster that was only overloaded.
Reading found no amplification, and no parcel that panics.

## Two more holes

Each test failed before its mend.

**Many accounts could fill a link.** Each had 400 packets a second, of any size, so 59 of them held the log up on links of 4 MB a second.
One limit on the sum would have let them crowd out the honest players who are carried. So each session has a share in bytes, and only what goes beyond the shares has a common limit.
The tests are `many_accounts_together_cannot_crowd_the_log_off_the_links` and the two after it. While a flood lasts, a player whose packets exceed its share loses some, and repeats their inputs.

**A stranger who outran a player's probes got the invitations in its place,** and the player waited for as long as that lasted. The originals counted as replays, at the follower and again at the leader.
A follower now keeps a number and a timer for the session's own address, apart from all others. The leader takes the answer to its invitation from a duplicate too, if that is carried from the same address.
In `a_stranger_who_outruns_a_players_probes_cannot_keep_it_from_being_carried` the longest pause is 0.65 s. Once a session has been heard from two addresses, a follower answers each 25 times a second, not 50.

## The attack on those mends

A second reader found five holes, of which the mends had made the first three. Each test failed before its mend.

| Hole | Mend |
| --- | --- |
| A stranger who had drawn the replies away for a moment turned them to a follower by a duplicate. The leader forgot the way back, and the stranger kept them | No duplicate moves the replies while another address is watched. `a_stranger_who_has_drawn_the_replies_cannot_keep_them_by_turning_to_a_follower` |
| An old invitation and a late copy from the player's forged address put a follower in a healthy player's way | A duplicate counts only while the player complains. `late_copies_from_a_forged_address_do_not_put_a_follower_in_a_players_way` |
| A cheat hopped between two followers 198 times a second, where `SECURITY.md` says 8 | Such moves are 250 ms apart. `hopping_between_two_followers_does_not_flood_the_log` |
| The limit on bytes left out Joins, which could also be padded to 1,472 bytes. So 58 accounts still filled a link | A worker carries 8,000 Joins a second, and no padded one. `joins_that_ask_to_be_carried_cannot_crowd_the_log_off_the_links` |
| A login that had outlasted its cluster kept that cluster's route, whose version was higher than any of the next. It was never carried, and a follower could not direct it to a leader at a new address | After 3 s a route gives way to any other. `a_login_that_knows_a_route_of_an_earlier_cluster_gets_into_the_next` |

Against real servers, the first attack cost the player 1.2 and 3 s of states in two runs of three. Since the mend it has drawn 4 states in each of eight.
That limit at first let 80 recorded requests slow carried logins. One that asks to be carried now counts 32 times a second, so it takes 250, as for others: `fewer_than_250_recorded_requests_leave_room_for_a_carried_login`.
A stranger who outruns a carried player by 100 ms drew 70 states in 12 s, in place of 4. It gets them once in 2 s, as `SECURITY.md` allows.
Two kinds of player [could still be kept from being carried](../bugs/outrun-behind-a-cut.md).

## The third attack

A third reader varied the stranger's lead and had it pause now and then, and replayed what a login sends and gets. All of it was in the node's test cluster. Each test failed before its mend.

| Hole | Mend |
| --- | --- |
| A stranger drew the replies of a player who was going back from a follower, and kept them for 9 s. Originals that came by the direct path did not count | Any original from the client's address counts. `a_stranger_cannot_keep_the_replies_of_a_player_who_comes_back_from_a_follower` |
| A turn to a follower cut a stranger's wait of 2 s short, so it drew the replies again after 1.3 s | The wait stands. `a_turn_to_a_follower_does_not_let_a_stranger_draw_the_replies_again_within_two_seconds` |
| Expired tokens spent the limit on carried Joins, so fewer than 250 others could use it up | They have 1,000 a second of their own, which a link must bear too. `expired_tokens_take_no_room_from_carried_logins` |

It also found [`replayed-answer`](../bugs/replayed-answer.md), [`replayed-join`](../bugs/replayed-join.md) and [`slow-carried-login`](../bugs/slow-carried-login.md).

## Cost

The protocol between servers has one more frame, and a Join one more field. A session is 8 bytes larger. Nothing was timed.

## What is left

A relay that can reach none of a shard's replicas still waits. A direct player [has another server carry it](../bugs/no-replica-in-reach.md).
The shares grow with the sessions, so many accounts can have a few times as much carried as so many honest players need. So it is with [their replies](../bugs/carried-replies.md). The log has no priority on a link that is too narrow for that.
