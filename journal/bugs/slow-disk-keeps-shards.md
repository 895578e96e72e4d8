# `slow-disk-keeps-shards`

Open. With `saved = "disk"`, a server with a slow disk keeps its shards, and its players' replies are late.

A tester, a model, found it with real processes. It takes one slow disk, with `saved = "disk"`.

## How it shows

Each sync of one server of four begins to take 0.2 s. The others are nearly idle. **After 33 s, its players still wait 360 to 475 ms for each input,** against 10 ms before. It goes on leading its shards. The status calls it `fit` and `calm`, and every shard `protected`, so nothing points an operator to the disk. If the same disk stalls altogether, its shards move, and everybody is on time again. So the smaller fault does the lasting harm.

Runs that showed it: 3 of 3. With a stalled disk, 0 of 3.

## The promise

T3: "Across any single fault", the worst session "is on time again after 3 s". `docs/promises.md`: "One server that stays far behind, while the others have room, hands its shards over".

## Cause

`Fitness::judge` (`node/src/health/fitness.rs`) knows only a disk whose oldest batch has waited for 500 ms. `ReplicaSet::committed` always needs the leader's own disk. The overload controller stayed at level 0, so `Cause::Slowness` never applies either.

## Elsewhere

By reading, a disk that stalls again and again for under half a second passes too, and so does the slow disk of a sole voter.

## Proposed cure

Gossip the usual time of a sync, and let a worker step aside if its own stays far above both the 20 ms and its peers'.

## Test

[Its script](../../testing/reproductions/disks/slow-disk-keeps-shards.py) is expected to fail.
