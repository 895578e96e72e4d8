# `view-keeps-old-cluster`

Open. View servers that run on into a new cluster with more shards leave players out of rewinds, and do not say so.

A tester, a model, found it with real processes. It takes an operator's act: a restore into a new cluster with more shards, at the same addresses, while the view servers run on.

## How it shows

A cluster of 16 shards is replaced by one of 32. Ten seconds after 32 players had logged in, a rewind listed 18 of them, with 200, `more: false`, `trailing: 0` and no `missing_shards`. So nobody can hit the others, and nothing says why.

Runs that showed it: 4 of 4, and 0 of 3 with 16 shards again.

## The promise

A rewind "lists everybody whom the lines between the view feed's reads place there, or says what it lacks" (W3). "A view server holds no authority and keeps nothing" (views.md). backup.md allows a new cluster with "any number of shards".

## Cause

`View::serve` (`server/src/view/mod.rs`) reads the number of shards once. `History::add` (`view/src/history.rs`) silently drops the reads of any higher shard, and `History::missing` does not know of them.
`View::follow_patches` looks only for a higher count of patches, and `ServedGame` has no cluster ID.

## Elsewhere

By reading, a cluster with fewer shards gives 503 for ever. A new cluster also begins its count of patches again, so another game or world, and its first patches, go unnoticed.

## Proposed cure

Name the cluster, its count of patches, its release and its number of shards in each frame. A view server should ignore a lower count of patches, and start afresh on any other change.

## Test

[Its script](../../testing/reproductions/world/view-keeps-old-cluster.py) is expected to fail.
