# `tie-bars-restart`

Open. After a restart of all with two clocks against two, every shard stalls. They go on once the clocks are set right, but nothing warns beforehand.

A tester, a model, found it with real processes. It takes two clocks of four that are 3 s ahead, and an orderly restart of all.

## How it shows

Beforehand, `status` exits with 0. Afterwards every shard is stalled, and `/readyz` advises `resume` or `accept-loss`. One line of `status` has the true reason. That was 2 runs of 2, and none of 2 on `9f52cbd2`.

## The promise

An orderly restart needs no operator (docs/restarting.md).

## Cause

[The agreed date](../decisions/agreed-date.md) is unknown at a tie, unless a running process remembers one. The stall is meant, since a guess named wrong eras.

## Proposed cure

`/readyz`, the log and `status` now give the true remedy, and no longer advise `resume` or `accept-loss`. To start unaided, a server would have to keep on its disk how far its clock was off, and know that nobody has set it since. That is not built, nor is an alert while clocks disagree.

## Test

[Its script](../../testing/reproductions/clocks/tie-bars-restart.py) is expected to fail.
