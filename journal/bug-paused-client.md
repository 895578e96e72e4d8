# `paused-client`: a paused machine confirms moves of an ended era to a client that was paused with it

Open. A virtual machine that resumes after `accept-loss` confirms such a client's moves until its lease runs out, which takes up to 2 s.

## How it shows

A leader, its follower and a client are paused with all their clocks, while three other servers begin a new era. They resume out of the others' reach, and the client plays on in the old era.
An older client that slept, and so skips no numbers, looks the same to the leader.

## Cause

None of them can tell that there was a pause, and only a majority's answer before every reply would: see [`suspended-together`](bug-suspended-together.md#what-is-left).

## The attempt

We built that: each pass's replies waited until the lease had been renewed since they were made. The test below then passed. But it broke T1, and was undone.

In the lab, with 100 players on four servers, two were killed 11 s apart. The two that are left are no majority, so each renewal needs the coordinator. From 4 s after the second kill, 32% of inputs were on time, against 100% without the change. That was one run of each.
Asking the coordinator sooner would put a write to etcd into every reply. And among a hundred servers the rounds are 20 ms apart, which is all that T1 allows.

No cheaper question will do. Until it hears from outside, the paused host does just what it would have done with no pause, so it must either confirm, or always wait for an answer from outside.
That answer must come from someone who has a part in every accepted loss, which is the coordinator, or a majority. Waiting for both followers only moves the bug to a host that has all three replicas.

The other way is for `accept-loss` to refuse whenever a leader and one more server are absent, until the operator vouches that they are not paused. We did not build that. It is the very case that the command is promised for, with servers that are out of reach and of which nobody can vouch.

## Tests

The node's `pauses::a_client_that_was_paused_with_the_servers_is_confirmed_no_step_after_it` is expected to fail. It also holds the 2 s.
