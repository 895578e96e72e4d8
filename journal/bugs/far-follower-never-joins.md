# `far-follower-never-joins`

Mended. If one server was 400 ms away, shards could stay unprotected after another's crash.

## How it showed

A tester, a model, found it with real processes. It takes one server with a long round trip since its start, and a crash or a restart.

At 400 ms, 10 to 15 of 30 shards were `follower_missing` 20 s after a crash, with three sound servers up. A second crash was not tried.

Runs that showed it: 3 of 3; control 0 of 1. Also once each at 300, 700 and 1,300 ms, watched for 12 s. At 80 ms, a returning zone's shards stayed so for over 60 s in 1 run of 2, and two crashes and two drains passed. At 12 to 40 ms it did not show.

## Cause

`is_caught_up` asked for what was committed one tick ago. While a near follower committed, a far one never got there. Nor was it stuck, so it was never replaced.

## Fix

A recruit has caught up once it holds what was committed one round trip ago. Time in queues does not count, so a congested recruit is judged as before. Safety never rested on this test: a change is proposed only once the new set holds all that is committed.

## Elsewhere

Offers of a shard use the same test. A recruit with a slow disk now steps aside.

## Tests

`a_far_server_becomes_a_follower_while_a_near_one_commits`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

A kilobyte for each shard while its followers change.
