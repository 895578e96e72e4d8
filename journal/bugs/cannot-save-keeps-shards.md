# `cannot-save-keeps-shards`

Mended. A server that could read the store, but not write to it, kept its shards and gained more. Their logins hung.

## How it showed

A tester, a model, found it with real processes. It takes one ordinary fault: one server can read the store but not write to it. Here its path drops packets of over 1,400 bytes.

That server of four stayed `fit` and `not_saving` for as long as the fault lasted. No new player of its shards got a state or a refusal. Since it had the fewest players, **the balancer gave it more shards**: 9, 13 and then 16 of 24. Of successive groups of 60 logins, 16, 27, 32 and 40 got nothing in 10 s. With the same path wholly cut, it gave its shards away, and everyone logged in.

Runs that showed it: 4 of 4, and 0 of 4 with the path wholly cut.

## Cause

`StoreWatch` counted any answered probe as service. Only the status heard that writes failed.

## Fix

While a worker is `not_saving`, each leader in another failure domain makes a write twice a second, empty if need be, and gossips whether it was confirmed. If over two thirds were, for 2 s, the worker becomes `cut_off_from_store`. Balance gives it no shard meanwhile. See [one ranking](../decisions/one-ranking.md).

## Elsewhere

A worker without shards cannot write, so it tries again after a probation of 30 s, which doubles up to eight minutes. If the fault lasts, each try holds the new logins of the shards that it gets for about 6 s.

## Tests

`a_leader_that_alone_cannot_write_to_the_store_hands_over` and `no_shard_moves_while_the_store_takes_nobodys_writes`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

Two empty writes a second for each worker, while some worker's writes fail.
