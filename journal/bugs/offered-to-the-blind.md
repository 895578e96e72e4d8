# `offered-to-the-blind`

Mended. A failing server offered its shards for ever to one that could not reach etcd. Their players stood still.

## How it showed

A tester, a model, found it with real processes. It takes two faults, 12 s apart: one server cannot reach etcd, and another's disk fills up.

The server with the full disk kept 4 to 10 shards for the whole 20 s of the run, and 11 to 29 of 120 players stood still. Each of those shards had a second follower that was fit and had etcd, and should have gone to it. The status did call most shards `unprotected`.

Runs that showed it: 3 of 3, and 0 of 3 while every server reaches etcd.

## Cause

`handovers` took any worker that was `Fit`, and an offer that ran out was forgotten. That worker had gained no shard, so it was still the lightest, and was picked again.

## Fix

A worker that lacks the coordinator is the last choice, even after one that needs a copy of the shard. One that has let an offer run out comes after the other followers for 5 s, which covers a loss of etcd that is not yet noticed. See [one ranking](../decisions/one-ranking.md).

## Elsewhere

`offer_to_any_follower`, `give_way`, `stand_in`, `drawn_for` and balance go by the same rank.

## Tests

The three tests in `crates/node/tests/behaviour/ranking.rs` whose names begin with `a_failing_leader`.

## Cost

None.
