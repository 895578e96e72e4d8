# `dropped-receipt`: a repeat got the receipt of a step that never had the command

Mended. A command that was dropped and sent again now keeps the receipt at which it was applied.

## How it showed

By reading. `release --drop-commands` drops a pending command, and the backend sends it again. Once its key had left the last 64 commands and the last minute, a repeat got the first receipt, whose tick and number another command may have had.
That breaks A7. The command was applied once, and its outcome was right.

The model of commands then found a second way. A restore brings back a backup that has the command, after this history had dropped it or lost it while it was pending. A repeat got the later receipt, which no step had honoured.

## Cause

For a key that is kept but no longer listed, `CommandLog::receipt` gives the latest receipt in `earlier`. That list had only the first of each era, and took the true one only for a carried or salvaged command.

## Fix

A command that was sent again also leaves its true receipt there when its key leaves the list, and each era keeps its latest receipt beside its first.

If a restore's backup reflects a command from before our latest receipt for it, the command gets a later one that is true: where this history applied it, or else the import's own tick, with the backup's number.

## Tests

`commands::tests::a_dropped_command_that_was_sent_again_keeps_the_receipt_at_which_it_was_applied` failed first, and covers the same era and a later one, for a carried command too.
The model now demands that a repeat's tick has shown the command. Five of its tests failed without the fix, and four without its second half.

## The attack

Nothing broke. For one trial, the model's backend also repeated commands that were applied, and kept the receipts that those got. Its check of ticks took in 1,000 earlier receipts in place of 64.
No answer was false in 5,120 runs, half of them with only the latest receipt. One seed of the model's own tests then got `unknown`, once 4,096 commands had been carried, as [the guide allows](../../docs/reference/api.md#commands).
Dropped commands were not tried with real processes.

## Cost

One more receipt, about 15 bytes, in the row for each command that was sent again. No format changes.
A receipt that a build before this one has already let go does not come back. Once over 4,096 of a player's commands were sent again, the era of the true receipt is disputed too, so more of its nameless commands are `unknown`.
