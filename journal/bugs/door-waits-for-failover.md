# `door-waits-for-failover`: a door that is put as shard 0's leader dies moves distant players

Mended. A tester, a model, found it on real servers at `04a29ea8`. It broke W1, and `5205a21d` did not have it.

## How it showed

A fact was dated 500 ms ahead, and put just as that server died. It got 200 after 250 to 300 ms. Players at a round trip of 240 ms were moved by up to a metre, on every server, in 6 trials of 6.

## Cause

Players learn only confirmed changes, and shard 0 confirms them. Its failover takes longer than the 180 ms that such a fact can spare.

## Fix

The fact is still confirmed before its date, so the servers' steps have it. Only the clients hear too late. So a server whose change has waited 100 ms, while shard 0 is silent, has its leaders **forecast** it, as followers already do in their own shard's failover.
A client never predicts with a forecast. It only waits for a state before a step that the forecast would change. No state and no log has an unconfirmed fact.

That holds if the change is confirmed within 400 ms. In a simulated failover of 440 ms, players whose time led had made the step of its date already, and were corrected.

The other cure is to confirm by a quorum that no single crash delays. That is [the design that had five bugs](../decisions/facts-head.md).

## Tests

`a_door_that_waits_for_the_failover_of_shard_0_moves_nobody` has workers and distant clients. The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `put_as_shard_zero_dies`).

## Cost

A distant player whose step depends on that fact pauses briefly, also on a server that is well. A client can be sent the bytes of a fact that is never confirmed, which costs it one wait of a round trip. Forecasts end a second after shard 0 fell silent.
