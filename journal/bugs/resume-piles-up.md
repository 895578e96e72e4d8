# `resume-piles-up`: after a `resume`, one server took nearly every shard

Mended. No release had it.

## How it showed

[At 70% of capacity](../../reports/every-scenario.md), `resume-all` missed T1 at one server of four. We first blamed the cost of `saved = "disk"` alone. But a trial at half that load had 3.2 times the mean on its busiest server
for three seconds after the word, and balance made 87 moves.

## Cause

Replicas take turns to claim a shard, 120 ms apart, counted from when they lose its leader. In a stall all the turns run out. After the operator's word each server waits for the old leases to end, by its own clock,
and the first to finish claimed every shard of which it had a replica.

## Fix

The turns count from the end of that wait. In one trial at the full load, the busiest server then had 1.03 times the mean, and the worst was 99.99% on time. Balance made 15 moves.

An orderly stop of all servers still leaves the shards uneven for a few seconds after the start: 1.35 and 2.25 times the mean in two trials, and 1.82 with `f130a716`. We did not trace that. `stop-all` passed with it.

## Test

`a_resumed_shard_goes_to_its_preferred_successor`, in `crates/node/tests/behaviour/eras.rs`. It failed before the fix.
