# `far-follower-never-joins`

Open. If one server is 400 ms away, shards can stay unprotected after another's crash.

A tester, a model, found it with real processes. It takes one server with a long round trip since its start, and a crash or a restart.

## How it shows

At 400 ms, 10 to 15 of 30 shards were `follower_missing` 20 s after a crash, with three sound servers up. A second crash was not tried.

Runs that showed it: 3 of 3; control 0 of 1. Also once each at 300, 700 and 1,300 ms, watched for 12 s. At 80 ms, a returning zone's shards stayed so for over 60 s in 1 run of 2, and two crashes and two drains passed. At 12 to 40 ms it did not show.

## The promise

- Across any single fault the worst session pauses for 2 s at most, and could survive another crash after 10 s (docs/promises.md, T3)
- Within a minute of a zone's return, in any order, every shard is `protected` (docs/recovery.md)

docs/capacity.md advises a few milliseconds, so the long link counts as a lasting fault.

## Cause

`is_caught_up` (node/src/replica/reconfiguration.rs) asks for what was committed one tick ago. While a quick follower commits, a slow recruit gets there only if play pauses. It is never stuck, so it is never replaced. This is from reading.

## Elsewhere

`offer` has the same test before its time-out starts. A slower disk with `saved = "disk"` should do the same.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/links/far-follower-never-joins.py) is expected to fail. It shows only in some runs.
