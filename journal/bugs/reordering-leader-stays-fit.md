# `reordering-leader-stays-fit`

Open. If a server's datagrams to the others overtake each other by 150 ms, its players pause for over 2 s, and it stays `fit`.

A tester, a model, found it with real processes. It takes one fault: one server's datagrams to its peers take 75 to 225 ms, and overtake each other.

## How it shows

7 to 11 of 60 players paused, for up to 7 s. In the run whose logs were read, the server stayed `fit` and kept all its shards.

Runs that showed it: 3 of 4; 0 of 2 with a steady 225 ms. 60 ± 48 ms gave 0.56 s, and 20 ± 20 ms nothing.

## The promise

T3, O23.

## Cause

`Resequencer` (node/src/link/order.rs) waits 25 ms at most, and drops latecomers. `Loss::note_latecomer` then takes them off the count of losses, although they were dropped. So no sensor fires. This is from reading.

## Elsewhere

`is_lossy` and `is_well_connected` go by that count.

## Proposed cure

Counting dropped latecomers as lost was tried, and undone. On a simulated clock, the leader still had not stepped aside after 3 s. By reading, the delay makes it seem short of network, which `is_losing_alone` excuses.

## Test

[Its script](../../testing/reproductions/links/reordering-leader-stays-fit.py) is expected to fail. It shows only in some runs.
