# `slow-disk-keeps-shards`

Mended. With `saved = "disk"`, a server with a slow disk kept its shards, and its players' replies were late.

## How it showed

A tester, a model, found it with real processes. It takes one slow disk, with `saved = "disk"`.

Each sync of one server of four begins to take 0.2 s. The others are nearly idle. **After 33 s, its players still wait 360 to 475 ms for each input,** against 10 ms before. It goes on leading its shards. The status calls it `fit` and `calm`, and every shard `protected`, so nothing points an operator to the disk. If the same disk stalls altogether, its shards move, and everybody is on time again. So the smaller fault does the lasting harm.

Runs that showed it: 3 of 3. With a stalled disk, 0 of 3.

## Cause

`Fitness::judge` knew only a disk whose oldest batch had waited for 500 ms.

## Fix

`DiskWatch` keeps the mean age of the oldest batch that is not synced. If that is over 45 ms for 1.5 s, while it is under 15 ms on over two thirds of the other servers' fit workers, the worker becomes `slow_disk` and steps aside.

## Elsewhere

The mean also rises with short stalls that repeat. A sole voter with such a disk steps aside too, and is replaced. An idle disk shows nothing, so the worker tries again after 30 s, and then at doubling intervals.

## Tests

`a_leader_hands_over_if_its_disk_alone_makes_replies_late`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

None on an input's path.
