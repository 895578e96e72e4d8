# `slow-start-goes-by-an-old-clock`: `/v1/time` was 160 ms behind

Mended.

## How it showed

In `world-without-store`, seed 29006, one `/v1/time` was 160 ms behind. That server had been started 5 s before, but its worker only 40 ms before.
Its log said that most servers disagreed with its clock, by 1,136 ms.

## Cause

The server had registered and opened its ports, and then waited 3.6 s for a frozen store. Its peers' gossip queued meanwhile, and a worker dates gossip by when it reads it.
[The same after a freeze](thawed-server-goes-by-an-old-clock.md) was mended, but a worker that has only just begun sees no gap between passes.

## Fix

A worker takes no date from gossip until a datagram of its own has made a round trip. The socket is a queue, so all that comes after that echo arrived while the worker ran.

The freeze's pause of 1.5 s would not do here: a server whose clock is an hour ahead could lead meanwhile, and a player's time never falls.

## Tests

`time::a_server_that_is_slow_to_start_does_not_go_by_the_dates_in_the_gossip_that_has_waited`, in the node. It failed before the fix.
