# `backlog-forgotten-at-failover`: a new leader skipped online players who were due to be saved

Mended. A tester, a model, suspected it by reading. It was then shown on real workers and clients in memory.

## How it showed

The store was away until all 400 players of a shard were due. The leader wrote 256 of them, and died. Its successor left 69 of the rest until their next turns. So a row could get ten minutes old, and an accepted loss could take its player back that far.

## Cause

A new leader takes everybody for written whose turn came before the last write in the log. A write that was full shows no such thing.

## Fix

A full write is logged as `Entry::StoredSome`, which leaves that time as it was (crates/node/src/serve/eviction.rs).

## Test and cost

`so_are_the_turns_of_those_whom_the_last_leader_had_yet_to_write_in_a_backlog` failed first. After a failover in a backlog, those who had been written in it are written again.
