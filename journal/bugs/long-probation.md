# `long-probation`

Mended. After five short cuts, a zone's shards stayed `too_few_zones` for over a minute.

## How it showed

A tester, a model, found it with real processes. It takes one zone that is cut off for 2 s, five times in a minute and a half.

The shards were `protected` again 5, 10, 20 and 40 s after the first four cuts. At 63 s after the fifth, all were still `too_few_zones`, and the zone's server was `reconnected`.

Runs that showed it: 2 of 2, and 0 of 1 with a single cut.

## Cause

A probation doubles up to 80 s, and `exposure` counted only zones that had a `Fit` worker.

## Fix

A zone counts if it has a worker that could follow, and is neither leaving nor losing packets (`ClusterView::working_zones`).

## Elsewhere

That covers every probation. `/readyz` still fails during one, which is right: the server should get no traffic.

## Tests

`a_zone_whose_only_server_is_on_probation_protects_a_shard`, in `crates/node/tests/behaviour/protection.rs`, which also kills the leader's zone.

## Cost

None.
