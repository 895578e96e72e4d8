# A backup over an older dump applied a command twice

Mended. A restore recognises a command that the backup has forgotten by the receipts that it was given.

## How it showed

A command was pending in a dump of the store. The player applied it, and played until its key was forgotten, and a backup was taken. The dump came back, and the backup was restored over it.
The command was pending again, and was applied a second time. If the player had played in between, it was called `lost`.

## Cause

A backup forgets keys, and keeps only the last forgotten receipt of each era. `CommandLog::restored` guessed from numbers which commands those were, and only for commands that had come out of another backup.

## Fix

A command that is pending at a new era, is lost or is sent again now keeps its earlier receipts, in `CommandLog::earlier`. A restore asks the backup about each, just as the backend would.
One that the backup reflects is neither pending nor lost, and its key is kept, so that a repeat does nothing.

One case remains in which no server can know. A history loses a command with its key, the backend sends it again, and a backup from the first history, which has forgotten the key, is restored.
The key is then nowhere beside its first receipt, except at the backend. Only keeping every key for ever would change that. So:

- If the backup has forgotten commands that the player's log cannot account for, the restore lists the pending commands as lost. It does not risk applying one twice.
- `/v1/command-outcomes` takes a command once for each of its receipts, and answers `lost` only if it is so by all. The guide now says to keep them all.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `a_backup_over_an_older_dump_neither_repeats_nor_loses_a_command_that_it_reflects` and
`a_command_that_was_sent_again_after_a_wrong_restore_is_not_applied_twice_after_the_right_one`. With real processes, `a_command_with_several_receipts_gets_one_answer`.

The model in `crates/node/src/commands/model.rs` draws 400 orders of 80 acts: commands, play, backups, restores, returns to an old copy, dropped commands, deletions, new clusters and a backend that repeats.
Its player's state is the list of commands taken. After each act, `applied` must mean once, `pending` not yet, and `lost` never.

## Cost

About 20 bytes in a row for each carried command, and 35 for each lost one. Older rows, disks and backups still load. Some restores drop pending commands that they used to keep, and say so.

## What is left

In that one case, a backend that keeps only the latest receipt can be told `unknown`. So can any, beyond 4,096 carried or lost commands for one player.

## The attack

Both leftovers at first gave a wrong answer to a backend that follows the guide of `9de5545`. They are mended as [`latest-receipt`](latest-receipt.md) and [`carried-crowded-out`](carried-crowded-out.md).
