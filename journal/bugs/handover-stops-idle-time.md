# `handover-stops-idle-time`

Mended. At a handover with no fault, the time of players who withheld their inputs stood still for a second. They trailed by 1.45 s, where S11 allows 0.5 s.

A tester, a model, found it with real processes, by adding a fourth server. It showed in 3 runs of 3, and in three recorded runs.

## Cause

Every new leader held its fillers back for a second, so that clients had time to find it. After a crash they need that. After a planned move the old leader is alive, the pause is short, and the usual grace covers it.

Neither checker could see it. A client's record does not show whether an owner was in trouble, so `testing/check/src/lag.rs` allows the longest grace, and forgives each change of owner.

## Fix

A new leader holds no fillers back if all of this is true:

- The old leader offered the shard for balance or for a drain.
- The takeover took at most 200 ms from the claim. With a round trip of 250 ms, that leaves an honest client within the grace.
- No player has far more credit than the grace. That would show that the old leader was holding fillers back itself.

To end the hold only for players whose last step was a filler was rejected. A cheat could stay just within the grace, and begin to withhold when it hears of the new leader.

## What is left

A planned move that takes over 200 ms counts as an outage of the cluster's, and has the full hold.

## Tests

The simulator now reads every online player's tick in runs whose only faults are drains and new servers (`testing/sim/src/handovers.rs`). `a_planned_handover_stops_no_players_time` failed first.

## Cost

An honest player whose link fails just at a planned move gets fillers after half a second, as at any other time. Distant players lost inputs too, which was [`planned-move-drops-inputs`](planned-move-drops-inputs.md).
