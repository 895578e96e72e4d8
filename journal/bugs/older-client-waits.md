# `older-client-waits`: an older client can take over 2 s to find a carrier

Mended, by deletion. Servers now admit only [protocol 6](../decisions/parts.md), whose clients ask for a carrier, so carrying without being asked was deleted, and this bug with it.
The rest of this page is as it was written before that.

It costs only service, and is what [`uncarried-minority`](uncarried-minority.md) left. Such a client used to wait until the cut ended.

## How it showed

In the node's test cluster, a client that takes no part in [carrying](../../docs/internals/carrying.md) paused for 2.7 s when it could reach only the one server of four that was no replica.
With a follower within reach and a round trip of 300 ms, it paused for 2.1 s. With 200 ms it keeps T3.

It breaks T5 too. In `lasting` 14012 of [the check of the promises](../../reports/promises/06-eaa9f39.md), one server of five was cut off from the check's clients, and 29 of 1,438 logins took over 2 s, and up to 3.5 s (4.1 s with the recorder's own pauses). Those clients never ask for a carrier, and try endpoints at random.

A cut that began just after its Challenge, while the store was away, kept such a client out for 5.9 s, even if its login needed no store.

## Cause

This is how it was before the fix.

One that reaches no replica hears no Reset. It logs in after 1 s, tries one endpoint in 150 ms, and is carried only after three Redirects, each of which sends it round the replicas again.

One that reaches a follower is told to log in after 600 ms of complaints. The Reset, the login and the first answered Input then take four round trips.

A first login is carried only on its fourth visit to one worker. The project's older client goes back to the worker that has redirected it. One that goes on round all its endpoints, as the protocol allows, needs three whole rounds: 2.5 s with five.

After any failure of the store, the leader redirected every carried Join that had a cookie for the direct path.

## Fix

- A worker also carries an attempt that it first redirected 350 ms ago. With 700 ms for followers, 3 of the test's 200 logins were still late.
- A client that has logged in at this leader with protocol 4 gets its Reset after 300 ms.
- After a failure of the store, the leader gives that Redirect only if a direct Join of the session has needed the store in the last second.

| In the node's test cluster | Before | Now |
| --- | --- | --- |
| Logins that pick among five endpoints at random, and take over 2 s | 42 of 200 | 7 of 2,000 |
| The pause with a round trip of 300 ms | 2.1 s | 1.9 s |
| With 350 ms, and 400 ms | 2.3 s, 2.5 s | 2.1 s, 2.2 s |
| With no replica within reach, in 20 runs | 2.6 to 2.8 s | 2.1 to 2.3 s |
| Logins with no cut that keep a carrier, of 240 with round trips of up to 500 ms | 0 | 0 |

## Cost

No byte of either protocol has changed. A client of protocol 4 now logs in again, and keeps a carrier, after a cut of 300 ms. A leader remembers for up to 2 s each session whose login has needed the store.

## Why the rest is open

**No replica within reach.** The first server within reach is asked after about 1.45 s, and again only after another round of the replicas. So only carrying its very first Join is in time. That was built, and the pause was 1.7 s.
But 136 of those 240 logins with no cut then kept a carrier for good, so it was undone. A Join of `9de5545` does not say that its client had a connection, so that server cannot tell the two apart.
The leader could tell that the session has fallen silent, but so has that of every client whose own link has failed.

**Long round trips.** The client's Probe, the Reset, the login and the first answered Input take four round trips, whatever the servers do. With 500 ms no server can be in time.
Below that, a still earlier Reset would gain up to 300 ms, but a few lost packets would then cost a login and the direct path.

## Tests

In the node's `older_clients`, these failed before: `an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time`, `a_login_that_tries_each_endpoint_in_turn_is_carried_in_time`, `logins_that_try_endpoints_at_random_are_carried_in_time` and `a_cut_in_the_middle_of_its_login_does_not_keep_an_older_client_out_while_the_store_fails`.

`an_older_client_that_can_reach_no_replica_is_carried_in_time` and `an_older_client_with_a_round_trip_of_400_ms_is_carried_in_time` are expected to fail. Each first shows that the client is carried in the end.

With real processes, `lasting` 14012 with `LOAD=800` now keeps every promise, and its slowest login takes 1.7 s.

## The attack

**Only the leader at which a client logged in knows its protocol.** After a handover or a failover, the Reset comes after 600 ms again, and the pause with a round trip of 300 ms is 2.06 s, as it was before the fix.
`an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time_by_a_later_leader` is expected to fail. Nothing was built: the log would have to hold the version, or clients of protocol 5 would get the earlier Reset too, and either changes a protocol.

With real processes, `lasting` 14012 of the check of the promises now holds, with T5 for all of 1,658 logins.
So do T3 and T5 in two runs of `lasting` with the check's own client of protocol 4 and the library of `9de5545`, with either way to one server cut. The longest pause was 0.6 s.
