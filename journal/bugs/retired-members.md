# `retired-members`: once half of all IDs were gone, an outage of etcd stopped everybody

Mended.

## How it showed

Four servers were replaced by four with new IDs. When etcd then stopped for 6 s, every player paused for 5 s.

## Cause

Without etcd, a lease needed a majority of all who ever registered, and nothing removed a member.

## Fix

`surefoot retire ID` writes a last record for that member, with no workers. It is a compare-and-set on the key by which the server registers, so a retirement and a start cannot both win.
A lease then needs a majority of the others.

[The lease's argument](../decisions/lease.md#two-halves-of-one-quorum) rested on a majority that never shrinks. Three rules keep it sound, whichever retirements a leader has heard of, and even if a retired server still runs.

- **A retired server counts as unaware of every era,** for the takeover. The leader in turn adds the retirements that it knows of to the size of the majority that it gossips.
  One retirement takes one from that majority at most, so the sum never falls, and old news of it errs on the safe side as before.
- **A leader counts a retirement only once its map is current.** Otherwise it could hear that the servers which accepted its loss are retired, and not yet of the loss. Peers never pass a retirement on.
- **A retired ID is never used again,** or the sum could fall.

Nothing retires a server by itself. One that has been down for long cannot be told from one that will be back with the last copy of a shard.

## Tests

In the node's `lasting_faults`: `servers_that_were_retired_long_ago_do_not_stop_play_in_an_outage_of_the_coordinator`, `a_retirement_renews_no_lease_until_the_map_is_known_to_be_current`
and `a_salvage_counts_the_retirements_that_the_old_leader_was_not_heard_to_know_of`. The command has `only_a_server_that_is_gone_can_be_retired_and_it_never_starts_again`, among the end-to-end tests.

[The model of the lease](../decisions/model-check.md#the-lease) holds with these rules, and breaks without either of the first two. The simulator retires nobody.

## Cost

One more command and route. If nothing was ever heard of a lost leader, each retired server counts as an absent one, so `accept-loss` then asks for `--absent-are-stopped`, as it did before.

## The attack

A second reader ran the command against seven real servers and 100 players, and broke nothing. The worst pause was 0.3 s.

| Tried | Outcome |
| --- | --- |
| A live server, a stalled shard's replica, or asking a server that is itself cut off | Refused |
| A frozen server, and one that is only cut off | Retired. Each exited once it heard etcd again, and the first could not start again |
| Twice, and cut short while etcd was frozen | It fails with 503 after 40 s, and succeeds when it is repeated |
| Two of four retired, and then an outage of etcd | Logins and reads work |

`save-disks` used to ask for a retired server's disk, so that an operator needed `--others-are-lost`, which also hides a disk that does matter.
Each server now notes the retirements on its own disk, beside the members. The test is `the_disk_of_a_retired_server_is_not_asked_for`.

A third reader retired a dead server and a frozen one of five, and killed the rest while 60 players' commands were only on their disks. `save-disks` refused each of four sets that lacked a disk which was not retired.
It was then killed three times, repeated, and run again with the retired servers' old disks as well. No confirmed command was lost.
