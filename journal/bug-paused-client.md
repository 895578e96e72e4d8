# `paused-client`: a paused machine confirms moves of an ended era to a client that was paused with it

Open. A virtual machine that resumes after `accept-loss` confirms such a client's moves until its lease runs out, which takes up to 2 s.

## How it shows

A leader, its follower and a client are paused with all their clocks, while three other servers begin a new era. They resume out of the others' reach, and the client plays on in the old era.
An older client that slept, and so skips no numbers, looks the same to the leader.

## Cause

None of them can tell that there was a pause, and only a majority's answer before every reply would: see [`suspended-together`](bug-suspended-together.md#what-is-left).

## Tests

The node's `pauses::a_client_that_was_paused_with_the_servers_is_confirmed_no_step_after_it` is expected to fail. It also holds the 2 s.
