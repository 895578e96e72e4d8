# Large rows made a backup fail, and shards flap

Partly mended. Pages, writes and batches of the player store end at 2 MiB, which is still too much for a link of 25 Mbit/s.

## How it showed

One shard had 260 players with 4,096 pending commands each, and the store's link carried 200 Mbit/s. A backup failed after 30 s, and shards changed hands over 200 times meanwhile.

## Cause

A page was 256 rows whatever their size, here 36 MB. It outlasted the second that a read is given, and was repeated unchanged. That failed the server's other reads too, so each leader in turn gave its shards away.
Writes, and batches of logins' reads, were bounded by rows alone as well.

## Fix

A scan or a write ends with the row that brings it to `PAGE_BYTES`, and so does a batch of writes. Nobody knows the size of a read beforehand, so the store answers the first requests of a batch until their rows come to that size, and the lane asks the rest again.

An export merges the store's page with the players in memory. If that page was cut short, the export's page ends at the same player, or the next one would skip those in between.

## Tests

`large_rows_end_a_page_early_and_many_reads_of_them_are_all_answered` runs on all three stores. `large_players_are_written_and_exported_a_page_at_a_time_and_none_is_skipped` checks the leader's side, and fails if the export ignores the cut.
The backup over 200 Mbit/s succeeds.

## Cost

PostgreSQL adds up the sizes as it reads. These are its times in ms, each the median of 41 executions, in three runs on a table of 300,000 rows, on a busy machine:

| Statement | Before | After |
| --- | --- | --- |
| One player | 0.038, 0.035, 0.037 | 0.044, 0.045, 0.026 |
| 256 players | 1.07, 1.08, 1.06 | 1.23, 2.21, 1.61 |
| A page of 256 | 0.10, 0.15, 0.09 | 0.55, 0.56, 0.53 |

## What is left

One answer may have two pages, and must arrive within a second. So a server with such rows needs about 40 Mbit/s from the store.

## The attack

We backed up about 150 players with 4,096 pending commands each, and then read them all in one request, over slower links. At 50 Mbit/s both succeeded on both kinds of store, and no shard moved.
At 25 Mbit/s the backups succeeded, but on PostgreSQL the read failed and shards changed hands 27 times. At 12 Mbit/s that backup failed too, with 212 changes.

So the bug remains below the rate that is named above, because a page that has timed out is still asked for unchanged. `large_players_are_exported_over_a_link_of_twelve_megabits`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
