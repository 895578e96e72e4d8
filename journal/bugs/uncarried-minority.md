# `uncarried-minority`: a few clients that cannot be carried wait for a cut to end

Mended. It cost only service, and was what [`minority-cut`](minority-cut.md) left for clients that take no part in [carrying](../../docs/internals/carrying.md).

## How it showed

[The check of the promises](../../reports/promises/05-a1cacbb.md) broke T3 in the schedule `single`, with seed 12602 and 800 more players. One server's packets to the check's players were dropped, but not those to the others.
Three clients that cannot be carried waited for all 6.4 s. Those that can be paused for under 2 s. A client that was built from `9de5545` waited too, and servers still admit it.

## Cause

Such a client sends its Inputs only to the leader, so only a handover helped it. A worker hands its shards over only when most of its players complain: to believe a few would let cheats move shards.

## Fix

The follower poses as the leader. It cannot do so in a Notice, since the client takes only a route with a higher version, and would then ignore the true ones. But it takes any route from a Welcome.
So the leader tells it to log in (until [protocol 6](../decisions/parts.md), which deleted this), with a Reset by way of the follower. The follower carries that login unasked, and the Welcome names it first, under the true version. From there on it is carried like any other, and the leader is the only judge.

S8 holds as before. The cookie proves the address, a Welcome has at most five endpoints and is smaller than a Join, and a Probe of 96 bytes earns 9 more. Anyone could already forge a Reset.

## Tests

In the node's `older_clients`. The test that was expected to fail dropped every Input to a follower, which no real client does if its route names that one first. Its players now follow their routes.
The others cover each kind of cut, first logins, later routes, crashes, a slow leader and replayed Joins.

With real processes, ten clients that were built from `9de5545` played the schedule `some-cut`, seed 1. Their longest pause was 9.4 s before, and 0.99 s now.
In the case that first showed it, the longest pause is now 1.5 s. The check took each unasked carrier for a second owner there, and so reported O1. Once its client heeds that a Welcome names such a carrier twice, every promise holds.

## Cost

- The pause is about 0.8 s, with a login, and the client makes no inputs during that.
- Such a client never tries the direct path. It keeps the extra hop until its route changes or it logs in again, and pauses if its carrier fails. It counts as cut off meanwhile, so if most of a worker's players are, a handover brings them back.
- One whose first three Joins to the leader are merely lost is carried too.
- A worker remembers for 1.5 s to 3 s each session that it has redirected. The rate limits on logins bound that.
- A State's sender may now be a follower that the client has not asked. No byte of either protocol has changed.
- One that reaches no replica, or has a long round trip, is carried too, but [takes over 2 s](older-client-waits.md).

## The attack

Without the fix, five of the seven tests fail. The other two guard against carrying too much. The attack ran in the node's test cluster, and found three holes.

| Hole | Mend | Test in `older_clients`, which failed before |
| --- | --- | --- |
| A cut that began just after the Challenge kept the client out until its cookie expired, after 5 s: each carried Join with a cookie for the direct path got a Redirect | Only while the leader is stalled, or waits for the store for that player | `a_cut_in_the_middle_of_its_login_does_not_keep_an_older_client_out` |
| A stranger with recorded Joins of another login kept it out for good. Each began the count of Redirects again, and used up the Reset | Each attempt has its own count, and a Reset serves them all | `joins_of_an_earlier_login_do_not_keep_an_older_client_from_being_carried` |
| After the cut had ended, the way up to its carrier failed. Its Probes reached the leader, whose replies still came, so it played by Probes alone for good | The leader takes such a Probe for a complaint, and sends no State | `an_older_client_leaves_a_carrier_that_it_can_reach_no_longer` |

The first of those mends made a new hole. If the store failed for a second or more during a first login, a carried Join was often the first to succeed, and the client kept a carrier that it did not need.
The Redirect is now also given for 2 s after a request to the store has failed: `an_older_client_that_logs_in_while_the_store_fails_is_not_carried`. A cut in mid-login during such a failure could again keep that client out until its cookie expired, which [has been mended](older-client-waits.md#fix).

A leader now has one more flag for each session. A worker's memory of Redirects has an entry for each attempt, within the same rate limits.

These held: a crash of the leader or either follower at ten moments around the Reset and the login, and a round trip of 200 ms.
By reading, a carrier judges nothing, so there is no second owner. Carried Joins pass the leader's own limits on logins, and a Reset goes only to a Probe that has opened.
A client that heeds only a Reset that names one of its packets, as the protocol used to say, logs in only after 4 s. Older clients behind relays or in browsers have not been tried.

With real processes, those mends held in two runs of the promise check, in which the clients that take no part in carrying were cut off too. Each run had 19 logins that were carried unasked.
In one, cuts changed direction after 0.6 to 3 s, which is often in mid-login, and the longest pause was 1.92 s. In the other the store was killed or frozen as each cut began, and it was 1.03 s. The slowest login took 2.2 s, within T5's one in a hundred.
