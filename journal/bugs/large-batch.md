# An orderly stop of a full worker failed, and the cluster never started again

Mended. A disk takes one large batch for what it is, and a stopping worker seals its disk before its last checkpoints.

## How it showed

PostgreSQL had lost its synchronous standby, so 225,000 confirmed players waited in the memory of three one-worker servers. SIGTERM ended with `the disk failed: it has stalled`, and wrote no seal.
At every later start the healthy disk failed again, and all shards stayed stalled.

## Cause

A worker put a checkpoint of every shard into its first batch, and into its last. `Disk::submit` took 256 MiB of backlog for a stall, even in one batch.
The seal was the last op of the last batch, so it depended on checkpoints that only spare the next start some work.

## Fix

The largest batch does not count towards the backlog. `Worker::stop` first gives a batch with only the unwritten log and the seal. The checkpoints follow in batches of about 8,192 sessions,
each with a seal of its own, and each is made only once the one before is synced. A batch is one frame on the disk, so a disk that fills, or a SIGKILL, leaves every shard sealed.

On crowded cores, the checkpoints of 240,000 players then outlasted the 8 s that a stop gives its disks, and it exited with 1. So none is begun after 2 s.

## Tests

`one_large_batch_is_no_stall` in the disk's tests, and `an_orderly_stop_needs_no_room_for_its_last_checkpoints` in the node's. `a_slow_stop_writes_its_seal_and_makes_no_checkpoint` covers the time limit.

## Cost

A stop makes one more sync, and another for each 8,192 sessions.
