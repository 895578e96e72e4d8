# Large rows made a backup fail, and shards flap

Mended. A page of the player store ends at 128 KiB, which is about one of the largest players.

## How it showed

One shard had 260 players with 4,096 pending commands each, and the store's link carried 200 Mbit/s. A backup failed after 30 s, and shards changed hands over 200 times meanwhile.

## Cause

A page was 256 rows whatever their size, here 36 MB. It outlasted the second that a read is given, and was repeated unchanged. That failed the server's other reads too, so each leader in turn gave its shards away.
Writes, and batches of logins' reads, were bounded by rows alone as well.

## Fix

A scan or a write ends with the row that brings it to `PAGE_BYTES`. A batch of writes starts at one page, and doubles up to 2 MiB while the store takes it in a quarter of the time allowed. Nobody knows the size of a read beforehand, so the store answers the first requests of a batch until their rows come to that size, and the lane asks the rest again. New requests went before those, so that a login or a probe would not wait for a line of large players. [That starved the old ones](starved-reads.md), and they now take turns.

An export merges the store's page with the players in memory. If that page was cut short, the export's page ends at the same player, or the next one would skip those in between.

## Tests

`large_rows_end_a_page_early_and_many_reads_of_them_are_all_answered` runs on all three stores. `large_players_are_written_and_exported_a_page_at_a_time_and_none_is_skipped` checks the leader's side, and fails if the export ignores the cut.
`large_players_are_exported_over_a_link_of_twelve_megabits` and `large_players_cross_a_slow_link_and_a_small_read_does_not_wait_for_them_all` cover a slow link. The backup over 200 Mbit/s succeeds.

## Cost

PostgreSQL adds up the sizes as it reads. These are its times in ms, each the median of 41 executions, in three runs on a table of 300,000 rows, on a busy machine:

| Statement | Before | After |
| --- | --- | --- |
| One player | 0.038, 0.035, 0.037 | 0.044, 0.045, 0.026 |
| 256 players | 1.07, 1.08, 1.06 | 1.23, 2.21, 1.61 |
| A page of 256 | 0.10, 0.15, 0.09 | 0.55, 0.56, 0.53 |

With states of 1,216 bytes, a page or a shard's write has about 100 players where it had 256, so it takes more round trips to export or evict them.

## What is left

A player is never split, and an answer may have two of the largest. So with such rows a server needs about 6 Mbit/s from the store. Below that, it takes the store for away.

## The attack

The first fix had pages of 2 MiB. We backed up about 150 players with 4,096 pending commands each, and then read them all in one request, over slower links. At 50 Mbit/s both succeeded on both kinds of store, and no shard moved.
At 25 Mbit/s the read failed on PostgreSQL, and shards changed hands 27 times. At 12 Mbit/s the backup failed too, with 212 changes. That led to the smaller pages, the growing batches and the order of reads.

With those, on PostgreSQL, the backup took 8.5 s at 25 Mbit/s and 17 s at 12, and no shard moved. The read succeeded at 25 Mbit/s. At 12 its 20 MB need longer than the 10 s that a request is given, so it got a 503, and moved no shard either. [That is mended](long-read.md).
An orderly stop wrote 100,000 small players in 2 s, and a restart found them all.
