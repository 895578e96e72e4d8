# `paused-client`: a paused machine confirms moves of an ended era to a client that was paused with it

Mended. `accept-loss` no longer takes a silent leader for one whose clock runs. It refuses until that leader is known to have ended, or the operator vouches that it is not paused.

## How it shows

A leader, its follower and a client are paused with all their clocks, while three other servers begin a new era. They resume out of the others' reach, and the client plays on in the old era.
An older client that slept, and so skips no numbers, looks the same to the leader.

## Cause

None of them can tell that there was a pause, and only a majority's answer before every reply would: see [`suspended-together`](suspended-together.md#what-is-left).

## The attempt

We built that: each pass's replies waited until the lease had been renewed since they were made. The test below then passed. But it broke T1, and was undone.

In the lab, with 100 players on four servers, two were killed 11 s apart. The two that are left are no majority, so each renewal needs the coordinator. From 4 s after the second kill, 32% of inputs were on time, against 100% without the change. That was one run of each.
Asking the coordinator sooner would put a write to etcd into every reply. And among a hundred servers the rounds are 20 ms apart, which is all that T1 allows.

No cheaper question will do. Until it hears from outside, the paused host does just what it would have done with no pause, so it must either confirm, or always wait for an answer from outside.
That answer must come from someone who has a part in every accepted loss, which is the coordinator, or a majority. Waiting for both followers only moves the bug to a host that has all three replicas.

## Fix

So the era must not end while such a leader may exist. `accept-loss` looks at each worker that may be leading a stalled shard (`server/src/http/eras.rs`). It goes on if that server is up, or has restarted without moving, which shows that its last process has ended.
It refuses, before it writes anything, if the server is absent or retired, or its ID has moved. The follower is not looked at, since it could fall silent just after the check.

`--absent-are-stopped` would have served as the operator's word, but it cannot truthfully be given for servers that are only out of reach, and it also lifts the refusal for an absent majority, whose harm has no bound.
So there is a weaker word, `--absent-are-not-paused`. With it the command does just what it did before, and everything that it promised for frozen and cut-off servers holds.

We also built an exception for a leader whose address refuses connections, and took it out: a firewall or a proxy can refuse in a paused machine's name.

## Tests

In `testing/end-to-end/server/lifecycle.rs`: `no_loss_is_accepted_while_its_leader_may_be_paused_unless_the_operator_vouches` and `a_leader_may_be_paused_although_its_id_has_been_started_elsewhere`, which failed first, and `a_leader_that_has_been_restarted_needs_nobody_to_vouch`.

They replace the node's `pauses::a_client_that_was_paused_with_the_servers_is_confirmed_no_step_after_it`, which was expected to fail. It wrote the accepted loss into the coordinator by hand, as only a false word now can. It stays under another name, and holds the harm of that to 2 s.

## Cost

A script that accepts a loss while a leader is still down, or after its machine has rebooted, needs the flag. The lab and the check of the promises give it, since they stop no clocks. As with [`adopt-cut-off`](adopt-cut-off.md), the safety then rests on the operator's word.

## The attack

Nothing broke. The three tests pass with real processes, and one now also shows that a leader which was killed is refused until it restarts. Each refusal names its flag, and `--absent-are-stopped` lifts both, so no guide that gives only that one has gone stale.
The guide had stopped saying that a client which was paused with its leader is told of the loss, and says so again. No real virtual machine was paused.
