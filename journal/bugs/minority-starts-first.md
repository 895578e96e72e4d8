# `minority-starts-first`

Open. If most of the servers that start first share one wrong clock, `/v1/time` and tokens go by it until the others start.

A tester, a model, found it with real processes. It takes two wrong clocks of five, and a restart in which those and a third start first.

## How it shows

A right server's `/v1/time` was an hour ahead, in 5 runs of 5. `9f52cbd2` has it too.

## The promise

Of wrong clocks, "A minority is outvoted" (SECURITY.md).

## Cause

The servers that are up agree on a provisional date, so that a cluster can be recovered without the others. It lasts until those arrive.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/clocks/minority-starts-first.py) is expected to fail. It shows only in some runs.
