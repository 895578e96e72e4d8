# `long-probation`

Open. After five short cuts, a zone's shards stay `too_few_zones` for over a minute.

A tester, a model, found it with real processes. It takes one zone that is cut off for 2 s, five times in a minute and a half.

## How it shows

The shards were `protected` again 5, 10, 20 and 40 s after the first four cuts. At 63 s after the fifth, all were still `too_few_zones`, and the zone's server was `reconnected`.

Runs that showed it: 2 of 2, and 0 of 1 with a single cut.

## The promise

"Within a minute of its return, every shard is `protected`" (docs/recovery.md). docs/zones.md says that a zone which flaps steps aside "until it has been well for some seconds". docs/overload.md does describe the doubling, so the pages disagree with each other too.

## Cause

`OutlierPolicy::review` (node/src/health/outlier.rs) doubles the probation of `Cause::Isolation` up to 80 s, and `exposure` (node/src/status_report.rs) counts only zones that have a `Fit` worker.

## Elsewhere

By reading, the probations of 30 s grow to eight minutes, with the same effect on a zone of one server. `/readyz` fails there for as long.

## Proposed cure

Count a zone if it has a worker that can replicate.

## Test

[Its script](../../testing/reproductions/core/long-probation.py) is expected to fail. It shows only in some runs.
