# `salvaged-rows`: after an accepted loss, the store's table can use a tick twice

Mended. A deposed leader's unconfirmed steps were written to the store under ticks of the old era, for which clients were shown other states. That broke S4 and L1 for whoever read the table. No row is now written in an era that has ended.

## How it showed

In the promise check's schedule `just-left`, both times that it ran with PostgreSQL. A leader was cut off from its peers and stepped on, its successors confirmed other steps and lost their disks, and the loss was accepted from the old leader's replica.
Seventeen rows then had such ticks. Clients, reads and backups all gave the new era, and were right.

A later run also broke A7, which is [`salvaged-receipts`](bug-salvaged-receipts.md).

## Cause

By [rule 8](shared-store.md), a new era moved no resident into it. Each was written with its old tick, so that the store could keep a later row, and was lifted only when it was read back.
`save-disks` did the same with the disks of a dead cluster, the best of which may also be a deposed leader's.

## Fix

**The leader compares, and not the store** (`serve/stale.rs`). An era's first write is empty, and shuts out every earlier writer. The leader then reads each stale resident's row.
If its own state supersedes that, it logs `Entry::Lift`, and the player is a resident like any other. Otherwise it evicts the player unwritten. A login or a request for a stale player waits for that same read.

Each step is one entry of the log, so a successor, or the leader of a further era, goes on with whoever is still stale. A read that fails is made again. While any shard finds the store to be an old copy, nothing is decided.
A player whose steps do not replay stays stale until an operator acts, as before.

**`save-disks` reads each row first too,** and writes the player at the start of the store's era. Such a row keeps its term, and notes the version that it had on the disk, so that a later run with a better disk still replaces it.
That run gives the era's first tick a second state in the table, but only before any server has served.

## Tests

In `crates/node/tests/behaviour/salvage.rs`, `a_deposed_leaders_unconfirmed_steps_reach_the_store_under_no_tick_of_the_old_era` was expected to fail. Others there cover a failover and a second loss half way, an orderly stop, and rescued rows.

The simulator never looked at rows. It now fails a write with a row of an ended era, and catches the planted bug `store-08-written-in-its-old-era`.
`store-03-no-row-version` is now planted in the comparison that the leader and the store share, since either would cover for the other.

## Cost

One more read of the store for each resident at each new era, sixteen at a time for each shard, and one for each player in `save-disks`. An orderly stop just after a loss waits for those.
The log has a new entry, so the protocol between servers is version 15. An older build cannot read a row that `save-disks` has written, until its player is written again.
