# `salvaged-rows`: after an accepted loss, the store's table can use a tick twice

Mended. A deposed leader's unconfirmed steps were written to the store under ticks of the old era, for which clients were shown other states. That broke S4 and L1 for whoever read the table. No row is now written in an era that has ended.

## How it showed

In the promise check's schedule `just-left`, both times that it ran with PostgreSQL. A leader was cut off from its peers and stepped on, its successors confirmed other steps and lost their disks, and the loss was accepted from the old leader's replica.
Seventeen rows then had such ticks. Clients, reads and backups all gave the new era, and were right.

A later run also broke A7, which is [`salvaged-receipts`](salvaged-receipts.md).

## Cause

By [rule 8](../decisions/shared-store.md), a new era moved no resident into it. Each was written with its old tick, so that the store could keep a later row, and was lifted only when it was read back.
`save-disks` did the same with the disks of a dead cluster, the best of which may also be a deposed leader's.

## Fix

**The leader compares, and not the store** (`serve/stale.rs`). An era's first write is empty, and shuts out every earlier writer. The leader then reads each stale resident's row.
If its own state supersedes that, it writes the player at the era's first tick. Otherwise it evicts the player unwritten.
A login or a request for a stale player waits for such a read. If it goes on to change the player, the leader logs `Entry::Lift`, and the player is a resident like any other.

Each step is one entry of the log, so a successor, or the leader of a further era, goes on with whoever is still stale. A read that fails is made again. While any shard finds the store to be an old copy, nothing is decided.
A player whose steps do not replay stays stale until an operator acts, as before.

**`save-disks` reads each row first too,** and writes the player at the start of the store's era. Such a row keeps its term, and notes the version that it had on the disk, so that a later run with a better disk still replaces it.
That run takes the next tick.

## Tests

In `crates/node/tests/behaviour/salvage.rs`, `a_deposed_leaders_unconfirmed_steps_reach_the_store_under_no_tick_of_the_old_era` was expected to fail. Others there cover a failover and a second loss half way, an orderly stop, and rescued rows.

The simulator never looked at rows. It now fails a write with a row of an ended era, and catches the planted bug `store-08-written-in-its-old-era`.
`store-03-no-row-version` is now planted in the comparison that the leader and the store share, since either would cover for the other.

## The attack

Four faults were found. Each is mended, and has a test in `salvage.rs` that failed before.

- **A salvaged player could replace a later row.** The first fix lifted every resident that beat its row, in memory and at once. If the store then proved to be an old copy, writes stopped, and the lifted players stayed in memory.
  Once the latest copy was put back, their new era outranked its rows: a confirmed command and some 600 ticks were overwritten. That needs a copy whose age this shard cannot tell, as when the coordinator was away for its last writes.
  Now only the row is lifted, and the session stays stale until it is evicted.
- **So could one that was only looked at.** A read, a question about commands, or a login or an import that was then refused lifted the player in memory, with the same result. At `6fd1aed` they had not, so this was worse than before.
  They now see a lifted copy, as they do of an offline player, and the session moves only where an offline one would be brought into memory. A read of the player is `Busy` until its row is written, and the server repeats it.
  One who logs in or is sent a command does go on from the old copy, as at `6fd1aed`, salvaged or not. That is [what is left of `unrecorded-write`](unrecorded-write.md#what-is-left).
- **An incident listed its inputs under ticks of the ended era,** which a deposed leader's successor had used for other steps. They are now numbered from the era's first tick, which a read shows.
  If the store's state wins, they led from a state that is gone, and are dropped. The player stays in quarantine.
  A player whose steps do not replay has not left its era, and no state of it is shown, so its inputs keep the ticks that they were sent for.
- **A second `save-disks` gave the era's first tick a second state.** The better state now takes the next tick, as an import does, and so do the commands that had moved to the first.

**What held,** before and after: a failover, a second loss, an orderly stop, a store that holds its answers back, one that goes back and is merged again, and a login. Each came at each of twelve passes after the era's first write,
with 43 stale players, among them deleted ones and ones with a command pending. Nothing was lost or applied twice, and no row kept an old tick.
With real processes, the promise check held in `just-left`, `restore`, `adopt-unsaved` with each store, and `wipe` with 3,000 more players. So did 2,700 seeds of the simulator.
Tens of thousands of stale residents were not tried, nor were disks of older builds.

## The attack on those mends

| Hole | Mend | Test in `salvage.rs`, which failed before |
| --- | --- | --- |
| A login that was refused for a quarantine still lifted its player in memory, so that it replaced its row in a later copy of the store | The quarantine is looked at first | `nor_does_one_whose_login_was_refused_for_a_quarantine` |
| A stale player was not evicted while its row was being read, and each question about its commands reads that. For as long as those kept coming, a read of the player was `Busy`, and so was its shard's export | It is evicted when it has been written, and a read that is under way is made again | `questions_about_a_salvaged_players_commands_keep_nobody_from_reading_or_exporting_it` |

An attack on the first found that a refused command likewise lifted a deleted player in quarantine. It is now refused from the row, as is an import: `nor_does_one_for_a_deleted_player_whom_a_quarantine_keeps_from_starting_afresh` failed before.

A second attack found two more, in the node's tests. Neither was run with real processes.

- **A release lifted a quarantined offline player, although it changed no row.** So that replaced the player's row in a later copy of the store. A release now enters memory only to drop commands: `nor_does_one_who_was_only_released` failed before.
- A deleted player was lifted if the game's `spawn` failed in the very command or login that would start it afresh. `spawn` is now tried first, which costs such a player one more call. `nor_does_a_command_or_a_login_for_which_the_game_cannot_start_a_deleted_player_afresh` failed before.

Somebody else then ran both with real processes and PostgreSQL, in the era after an `accept-loss`, and broke nothing. A release left the player's row as it was, and so did a command and a login whose `spawn` crashed. A build from before the mend changed all three rows.
A release that drops a command still changes its row, as it must. No later copy of the store was put back in these runs.

The second costs one more read of the store in that case. Without that read, `a_read_from_before_a_salvaged_players_write_does_not_bring_back_its_old_row` loses a command.

With real processes, two runs held. In each, four losses were accepted from one disk, with the store and etcd stuttering, servers crashing during the lifts, and everyone read or sent every key again.
By reading, `merge-store` cannot put a later row under a player that has been found to outrank its own: the era's first write has given that copy the higher serial.

## Cost

One more read of the store for each resident at each new era, sixteen at a time for each shard, and one for each player in `save-disks`. An orderly stop just after a loss waits for those, and an export or a read of such a player for the writes that follow. A player who is asked for between its read and its write is read again.
The log has a new entry, so the protocol between servers is version 15. An older build cannot read a row that `save-disks` has written, until its player is written again.
