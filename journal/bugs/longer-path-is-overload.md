# `longer-path-is-overload`

Open. If the round trip between servers grows by 12 ms and stays so, idle servers take that for overload, and slow their players.

A tester, a model, found it with real processes. It takes a round trip between servers that grows by 12 ms and stays so.

## How it shows

Three nearly idle servers are at the top level, 14, after 25 s, and answer 24 to 25% of inputs.

Runs that showed it: 3 of 3; 0 of 2 if they start on that same path (level 0; 90% answered, and 54% on busy cores).

## The promise

T2.

## Cause

`RttEstimator` (node/src/link/rtt.rs) takes all above its least round trip for a queue, for 5 to 10 minutes, though slowing down does not shorten it. This is from reading.

## Elsewhere

By reading, such a worker also refuses logins beyond `least_limit`, and balance stops.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/links/longer-path-is-overload.py) is expected to fail.
