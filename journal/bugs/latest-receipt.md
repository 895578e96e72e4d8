# `latest-receipt`

Mended. A backend that kept only a command's latest receipt could be told `lost` of a command that was applied.

## How it showed

A command was applied and its key forgotten, and a backup was taken. An older backup was restored, and the command was sent again. Then the newer backup was restored.
Asked with the first receipt, the answer is `applied`. With the second alone it is `lost`, and sending it again would apply it twice. The guide of `9de5545` said to keep only that one.

## Cause

The newer backup has forgotten the key, and the history in between never knew the first receipt. [Only the backend has both](twice-after-restore.md).

## Fix

**The truth is kept for longer.** A log keeps 64 bits of the keys of the 512 commands before those that it lists. Such a *fingerprint* says `applied` whatever the receipt is. Commands before those are *nameless*.

**Beyond that, the answer is `unknown`.** Once a key is gone, a command that was sent again and a new one leave the same bytes everywhere but at the backend. So no bounded log can tell them apart.
To keep that answer rare, a log notes for each era how many of its first commands that era's history had too (`CommandLog::shared`). Only a command that it lacked can have been sent again there.
So a restore that goes back leaves nothing unknown, and neither does the loss of an era in which the saved player had played.

**A backend that keeps every receipt says so,** with `all_receipts`, and gets the answers that it got before.

A restore prints no `Lost:` line for a command whose fate is unknown.

| Option | Why not |
| --- | --- |
| Keep every key | A row would grow for ever, and it goes through the log at each login |
| A Bloom filter of the forgotten keys | It can never say `applied` |
| `unknown` for any receipt of an era that the log does not know | Every second restore would give it, for commands that are plainly lost |

## Tests

In `crates/node/tests/behaviour/restores.rs`: `the_latest_receipt_of_a_command_that_was_sent_again_tells_its_fate_after_a_second_restore`, and the tests after it.
With real processes, `a_fate_is_unknown_only_to_a_backend_that_may_have_dropped_a_receipt`.

The model in `crates/node/src/commands/model.rs` now also has a backend that keeps only the latest receipt, and bursts that make commands nameless. With every receipt, it allows no `unknown` while no list is full.
We also ran it with 2 listed keys and 2 fingerprints, for 24,000 orders of 60 acts. No answer was false.

## Cost

Eight bytes in a row for each command beyond the listed ones, up to 4 KB, and a few for each era. A read and a backup show them too. Older rows, disks and backups still load.
A backend must expect a fourth answer. Without `all_receipts`, it gets that for some commands that are really lost: in particular for a player with over 576 commands, if all its play in an era was lost.

## The attack

A second reader ran the model with small bounds, for half of the orders with only the latest receipt. It found no fault in this fix, and [four beside it](carried-crowded-out.md#the-attack).

**Two raw imports of different backups in one era counted as one history.** A backup from between them said that the era had a command, which the second import then lost.
The backend sent it again. Once that backup was restored, its latest receipt was called `lost`, though the state reflected it.

A player whose log has noted what an era shares now refuses an import with other commands in that era. A repeat is still taken.
If two runs of `surefoot restore` overlap, the later may so list a player as refused, and must be run again.
The test is `a_second_backup_in_one_era_does_not_get_a_command_called_lost_that_the_first_reflects`.

A third reader let the model make raw imports in one era, with 2 listed keys and 1 fingerprint. Two more ways to a wrong answer were found, the first by reading. With both mended, 30,000 orders of 30 acts gave none.

- **Imports that changed only the state noted nothing,** so a third with other commands was taken. But two of them move the tick as play does, so a backup from then vouched for the era, and an applied command was called `lost`.
  Such a tick now bars another history too: `backups_that_differ_only_in_their_states_bar_another_history_in_their_era_too`.
- **A backup with no applied command bars no second one, but can change the lineage.** A carried command that the second import dropped was then noted only under the first backup's lineage, and its own receipt later passed for `applied`.
  A change of lineage now keeps the receipts of all pending commands: `a_command_that_two_imports_in_one_era_have_dropped_is_not_called_applied`.

With real servers and 600 players, `surefoot restore` was killed, followed by another backup's, repeated, and run while a server was killed. Every player had the right state. Of two runs at once, one restored all and the other none, and each said so.

A fourth reader put new commands, repeats, dropped commands and backups between up to 12 raw imports of one era, with the same small bounds. Of 40,000 orders of 30 acts, none gave a false answer or had a repeat refused. Without those two mends, 13 failed.
On real servers, two backups were restored in turn five times, over a player who was deleted before each and sometimes sent a command, and once after a crash. Each run restored everybody, and an import was taken three times alike.
