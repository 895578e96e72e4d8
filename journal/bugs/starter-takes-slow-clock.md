# `starter-takes-slow-clock`

Mended. A restarted server whose own clock was right could take one peer's slow clock for the date.

A tester, a model, found it with real processes. It takes one clock of three that is under a second slow, and a start at which only that server is heard.

## How it showed

Server 3's clock is 0.9 s slow, and all three have the right date. Server 1 restarts while it is cut off from server 2. Five seconds later its `/v1/time` is 0.9 s behind, while those of servers 2 and 3 are right. A fact that a backend dates 500 ms ahead by it is 400 ms in the past.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, which has the cut and no restart. Seven restarts with no cut did not show it.

## The promise

"One wrong clock does not move it" (docs/build/world.md; W1e). "At a tie, the date runs on as it was" (docs/internals/going-back.md).

## Cause

In `WallClock::vote` (crates/node/src/wall_clock.rs), a worker with no date takes the earlier of the two middle votes. Both are within a second of that, so it is firm at once, and the firm date that the peer has sent is ignored.

## Fix

Between the two middle votes, a worker with no firm date of its own now takes the one that a peer remembers.

## Elsewhere

A forward jump of the clock, and a start while the third server is down, take the same path.

## Tests

`a_starting_server_takes_the_date_of_a_peer_whose_clock_is_a_little_slow`, in `crates/node/src/wall_clock/tests.rs`.

## Cost

None.
