# `restart-needs-gigabytes`: a restart took four times the memory of play

Mended. A start reads one shard's log at a time. The tester's script was right in one run with the fix.

A tester, a model, found it with real processes. A server of Heavy with two workers took 1.1 to 1.3 GB as it started, where play took 328 MB at most. The manual asks for 400 MB to spare.

## Cause

Recovery gathered every shard's whole log since its checkpoint, even of shards that a drain had dropped later on. Each replica then kept the memory of its log, and freed pages were kept for a minute.

## Fix

Opening a disk checks the journal and notes only where each shard lies (`disk/src/held.rs`). The worker, the check of the coordinator's versions and `save-disks` each read one shard, and drop it before the next.
A checksum shows that the second read gave the same bytes. The worker then gives its freed pages back.

To skip only what a later checkpoint replaces would mend a start after a drain, and not one after a crash.

## Test

`a_start_needs_the_memory_of_one_shards_log_and_notices_a_file_that_has_changed`.

## Cost

The logs that are still needed are read twice more, usually from the page cache. A file that has changed meanwhile ends the start. A worker with very few shards still needs about three times the largest one's log.
