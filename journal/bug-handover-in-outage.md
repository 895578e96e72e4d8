# `handover-in-outage`

Open. A handover that meets an outage of etcd waits for its end.

## How it showed

etcd stopped for 6 s as a shard was being handed to a new server. That shard's players paused for all of it, with every server well.

## Cause

The claim fences the old leader, and the candidate serves only after a second write.

## Fix

None has been made yet. [four-seeds.md](four-seeds.md) has a cure. It changes the rule for commits, so it needs the model check and a long sweep first.

## Tests

`a_handover_is_not_held_up_by_an_outage_of_the_coordinator`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
