# `store-outage-hides-kick`

Mended. A banned client that had missed its kick, and came back with an expired token while the store was away, was told for ever only that its token had expired.

A tester, a model, found it with real processes, in 2 runs of 2, against C14. It was what [`evicted-kick-stays-hidden`](evicted-kick-stays-hidden.md) left. The player was kept out all the same.

## Cause

An owner answers `Expired` if it cannot read the player's row: the store is away, the shard is stalled, or its reads for expired tokens are used up. The client took that for final, and a banned player gets no fresh token.

## Fix

A client that has played, and waits for a token after `Expired`, asks again every 5 to 7.5 s. That covers all three causes.
The owner could instead stay silent until it has read the row. But then a crowd that comes back with expired tokens would wait for two reads a second before it fetched new ones.

## Elsewhere

A client of `9f52cbd2` does not ask again. It is still kept out, and its backend can tell it why.

## Test

`a_client_that_wakes_with_an_expired_token_while_the_store_is_away_learns_of_its_kick_later`, in the node's `missed_news`, failed before.

## Cost

One Join in about 6 s from each client that waits for a token, and one more `Refused` event each time. The reads that they cause have the same limit as before.
