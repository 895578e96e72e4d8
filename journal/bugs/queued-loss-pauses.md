# `queued-loss-pauses`

Open. If a server loses 60% or more of what it sends to the others, behind a queue of under 100 ms, its players can pause for about 3 s before it gives up its shards.

A developer, a model, found it on a simulated clock. It is what the mend of [`slow-lossy-leader-stays`](slow-lossy-leader-stays.md) left, and that page has the figures.

## The promise

T3: "Across any single fault, the worst session pauses for 2 s at most" (docs/promises.md).

## Cause

The queue makes the worker take itself for short of network. It steps aside only once it has slowed every session down as far as it can, which takes 1.5 s, and then hands over across the same link.

## Tried

To step aside from level 6, and not 14, had a pause of over 2 s in one seed of 24 at 70%, against five. But that one lasted for 6.2 s, and a server that is merely short would step aside sooner.

## Test

`a_server_that_loses_most_packets_behind_a_short_queue_pauses_nobody_for_long` is expected to fail.
