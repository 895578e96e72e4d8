# `view-keeps-old-cluster`

Mended. View servers that ran on into a new cluster with more shards left players out of rewinds, and did not say so.

A tester, a model, found it with real processes. It takes an operator's act: a restore into a new cluster with more shards, at the same addresses, while the view servers run on.

## How it showed

A cluster of 16 shards is replaced by one of 32. Ten seconds after 32 players had logged in, a rewind listed 18 of them, with 200, `more: false`, `trailing: 0` and no `missing_shards`. So nobody can hit the others, and nothing says why.

Runs that showed it: 4 of 4, and 0 of 3 with 16 shards again.

## The promise

A rewind "lists everybody whom the lines between the view feed's reads place there, or says what it lacks" (W3). "A view server holds no authority and keeps nothing" (views.md). backup.md allows a new cluster with "any number of shards".

## Cause

`View::serve` (`server/src/view/mod.rs`) reads the number of shards once. `History::add` (`view/src/history.rs`) silently drops the reads of any higher shard, and `History::missing` does not know of them.
`View::follow_patches` looks only for a higher count of patches, and `ServedGame` has no cluster ID.

## Fix

Each request for frames or figures names the view server's origin, so another cluster refuses it. If no frame has come for a second, and an address in `--cluster` has another cluster, the process starts afresh. See [what a view server may believe](../decisions/view-origins.md).

## Elsewhere

A fresh start reads the shards, the game and the count of patches anew, which covers fewer shards and another game too. A rewind goes only to a view server that the cluster's own frames have named in the last 2 s, so it names no origin.

## Tests

`a_view_server_takes_a_new_cluster_as_it_would_at_its_start`, in `testing/end-to-end/server/views.rs`.

## Cost

Two headers in each request. The poll for patches, four times a second, is gone.
