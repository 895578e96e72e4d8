# The right backup after a wrong one called an applied command lost

Mended. The fix is that of [the backup over an older dump](twice-after-restore.md).

## How it showed

A command was pending in an old backup, and applied and forgotten in a newer one. The old one was restored, the player played, and the newer one was restored. The state reflected the command, but it was called `lost`. Sent again, it was applied twice.

## Cause

Playing gave the command a receipt in the new era, and erased the note that it had come out of a backup. The newer backup knew neither that receipt nor the key.

## Fix

An import names the tick of the backup's player, so each of its pending commands keeps its first receipt. The next restore judges it by that.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `the_right_backup_after_a_wrong_one_does_not_call_a_command_lost_that_it_reflects`. The model in `crates/node/src/commands/model.rs` restores backups in any order.

## Cost

Nothing beyond that of the other fix.

## The attack

The answer after two restores was still wrong for a backend that asks with only its latest receipt: see [`latest-receipt`](latest-receipt.md).
