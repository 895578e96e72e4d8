# A disk that cannot keep up

## The problem

No reply waits for a disk by default, so a slowness that all disks share moves no shard. But every batch still had to be written, and a disk with 256 MiB waiting counts as failed, for good.
At 13 MB a second, which is a worker with 5,000 players, disks of half the speed that they need would all fail after about 40 s. A failed disk confirms nothing, so all play would stop. That is by reading.

Our list of known issues said that the backlog had no bound. That was wrong: nobody had followed the batches into `crates/disk`.

## The options

A checkpoint replaces all of its shard's log, and each shard has one every 25 s or sooner. So most of a long backlog is dead before it is written.

| Option | Why not |
| --- | --- |
| The worker holds its open batch back, where a checkpoint already drops the log before it | The worker would sort and copy hundreds of megabytes in one pass |
| The worker stops logging to its disk, and writes only checkpoints | A watchdog's seal needs the log since the last checkpoint |
| Drop whole batches once every op in them is dead | The next batch may go on with the same shard's log, and a crash would leave a gap |
| **The journal's thread leaves out each op that a queued checkpoint replaces** | Chosen. It begins at 32 MiB of backlog, so a disk that keeps up never does it |

Once one op of a shard is left out, all are until its next checkpoint is written. No batch is called synced while such a gap reaches into it, and no checkpoint after a seal counts.

## What it gives

In the test, a disk gets a third of the writes that it needs. After each write, a copy of its files is opened, and must have every shard as it was at the last synced batch or later.
If a disk has the share `s` of the speed that it needs, the backlog should settle at `1 - s` of the time between checkpoints. That is reckoned, and not measured on real servers. A disk that stops altogether still fails at the bound, and so does a very slow one of a worker that writes over 10 MB a second.
A loss of power at every replica costs more while disks are behind: up to that backlog, and the age of one checkpoint.

## A stop

A tester, a model, stopped three servers whose disks were 32 MB behind. Each waited 8 s for its backlog and gave up unsealed, so every shard needed `accept-loss`. The seal came before the last checkpoints, so that a full disk could still take it, and nothing replaced the log.
Now a worker whose disk is 2 s behind, and not full, makes its checkpoints first. Once a seal is queued, the journal leaves out whatever it can, however short the backlog.
