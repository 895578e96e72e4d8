# `older-client-waits`: an older client can take over 2 s to find a carrier

Open. It costs only service, and is what [`uncarried-minority`](bug-uncarried-minority.md) left. Such a client used to wait until the cut ended.

## How it showed

In the node's test cluster, a client that takes no part in [carrying](../docs/carrying.md) paused for 2.7 s when it could reach only the one server of four that was no replica.
With a follower within reach and a round trip of 300 ms, it paused for 2.1 s. With 200 ms it keeps T3.

It breaks T5 too. In `lasting` 14012 of [the check of the promises](../reports/promises-fifth.md), one server of five was cut off from the check's clients, and 29 of 1,438 logins took over 2 s, and up to 3.5 s (4.1 s with the recorder's own pauses). Those clients never ask for a carrier, and try endpoints at random.

## Cause

One that reaches no replica hears no Reset. It logs in after 1 s, tries one endpoint in 150 ms, and is carried only after three Redirects, each of which sends it round the replicas again.

One that reaches a follower is told to log in after 600 ms of complaints. The Reset, the login and the first answered Input then take four round trips.

A first login is carried only on its fourth visit to one worker. The project's older client goes back to the worker that has redirected it. One that goes on round all its endpoints, as the protocol allows, needs three whole rounds: 2.5 s with five.

## Why it is open

No mend has been built. The first server within reach is asked after about 1.45 s, so only carrying its very first Join would be sure to be in time, and not with more endpoints. That server cannot tell this Join from an ordinary login's, which would then keep a carrier for good.
An earlier Reset would make clients of protocol 5 that heed it log in on a long path, although they are about to be carried.
A worker could carry any attempt that it first redirected a second ago. That has not been tried: it would still be too late for some who pick at random, and more logins that only meet a failover would keep a carrier.

## Tests

The node's `older_clients::an_older_client_that_can_reach_no_replica_is_carried_in_time`, `an_older_client_with_a_round_trip_of_300_ms_is_carried_in_time` and `a_login_that_tries_each_endpoint_in_turn_is_carried_in_time` are expected to fail. Each first shows that the client is carried in the end.
