# `clock-ahead-at-start`: a server that started 0.9 s ahead put its players' time ahead

Mended. A tester, a model, found it with real processes.

## How it showed

A fourth server joined with a clock that was 0.9 s ahead. Its `/v1/time` was 824 ms ahead 8 s later, and its players stayed 930 ms ahead after it had left.

## Cause

The world's time began at the machine's clock, and followed a small fall by only 10 ms a second.

## Fix

There is no world time before [the first vote](../decisions/agreed-date.md), whose median is taken whole. Until then no player's time is set, and `/v1/time` waits for a second and then gets 503. Figures go by the same date.

## Test

`a_server_that_starts_with_a_wrong_clock_never_tells_that_time`, which failed first.
