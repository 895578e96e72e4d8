# `cannot-save-keeps-shards`

Open. A server that can read the store, but not write to it, keeps its shards and gains more. Their logins hang.

A tester, a model, found it with real processes. It takes one ordinary fault: one server can read the store but not write to it. Here its path drops packets of over 1,400 bytes.

## How it shows

That server of four stayed `fit` and `not_saving` for as long as the fault lasted. No new player of its shards got a state or a refusal. Since it had the fewest players, **the balancer gave it more shards**: 9, 13 and then 16 of 24. Of successive groups of 60 logins, 16, 27, 32 and 40 got nothing in 10 s. With the same path wholly cut, it gave its shards away, and everyone logged in.

Runs that showed it: 4 of 4, and 0 of 4 with the path wholly cut.

## The promise

"If only a few servers cannot use the store, they become `cut_off_from_store` after 1.3 s, and give their shards to the others" (`docs/store.md`), and T5.

## Cause

`StoreWatch::note_answer` in `node/src/health/store_watch.rs` counts any answered probe as service, and `is_cut_off_alone` goes by that alone. `StoreSync::health` knows that writes fail, but only the status hears of it.

## Elsewhere

Any failure of one server's writes alone, such as a connection to a deposed primary. With PostgreSQL out of connections, one server alone was twice seen `fit` and `not_saving`. Its leavers and online players are not written either, so the bound of five minutes does not hold for them.

## Proposed cure

Let `not_saving` count as a failure if the other servers save. A server that has stepped aside should prove that it can write a row of full size before it takes shards again.

## Test

[Its script](../../testing/reproductions/store/cannot-save-keeps-shards.py) is expected to fail.
