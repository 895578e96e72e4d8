# `longer-path-is-overload`

Mended. If the round trip between servers grows by 12 ms and stays so, idle servers take that for overload, and slow their players.

A tester, a model, found it with real processes. It takes a round trip between servers that grows by 12 ms and stays so.

## How it showed

Three nearly idle servers are at the top level, 14, after 25 s, and answer 24 to 25% of inputs.

Runs that showed it: 3 of 3; 0 of 2 if they start on that same path (level 0; 90% answered, and 54% on busy cores).

## The promise

T2.

## Cause

`RttEstimator` (node/src/link/rtt.rs) takes all above its least round trip for a queue, for 5 to 10 minutes, though slowing down does not shorten it. This is from reading.

## Fix

If every round trip has been over 5 ms above the base for 15 s, and the link has lost too little to ask for copies, the least of them becomes the base. Slowing down would have emptied a queue by then, or it would have overflowed.
Loss brings the old base back at once, since a full queue has a steady delay too. A true queue that is taken for the path grows as soon as the level falls, and counts again.

## Elsewhere

Admission, balance and the skipping of followers all go by this one estimate.

## Tests and cost

The node's `queues::a_path_that_stays_longer_slows_nobody_down_for_good`, and `a_delay_that_lasts_is_the_paths_unless_the_link_loses` in `link/rtt.rs`.
Players are still slowed for about 17 s after the change. On a longer path that also loses 5% or more, they are slowed for 5 to 10 minutes, as before.
