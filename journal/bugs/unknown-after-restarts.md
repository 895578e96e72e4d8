# `unknown-after-restarts`: a loss made commands unknown that had waited through restarts

Mended. After a loss or a restore, applied commands were `unknown` if the player had had over 4,096 pending at restarts and patches in all. A model found it, as what [`unknown-without-a-loss`](unknown-without-a-loss.md) had left.

## Cause

A command that is pending at a new era is applied at another tick than its receipt names. So the log kept its key for good, in a list of 4,096.

## Fix

An era that ends without a loss has no other end than this log's. So no command can have been given a pending one's place, unknown to the log. The log now notes those places as one *crossing*: a tick, a first number and a count (crates/node/src/commands/crossings.rs).
When the list is too long, it lets go of the applied commands whose receipts all lie in crossings. Each era in between has its own crossing, which answers for the receipts that repeats got there.

A crossing is dropped if its commands are still pending at a loss, a backup's import, `drop_commands` or a migration that refuses one. Their numbers may then go to others.

Raising the era's last forgotten receipt instead would need no new field. But a restore reads that as the count of commands that two histories share.

## What is left

Commands that were pending at losses and restores still count towards the 4,096. That is [`unknown-after-a-loss`](unknown-after-a-loss.md).

## Tests

`after_a_loss_commands_that_were_pending_at_several_restarts_are_known` was expected to fail, and now passes. `no_answer_is_false_once_restarts_have_filled_the_list_of_carried_keys` runs the model with many restarts.

The model is slow with lists of 4,096. So it was also run with 24 in their place, 2 remembered keys and 3 fingerprints, for 40,000 seeds of 80 steps. That found [`moved-receipt-called-lost`](moved-receipt-called-lost.md), and no false answer that an overflow causes.

## Cost

About 12 bytes in a player's row for each restart at which it had commands pending, for 4,096 restarts at most. A log that has any is in a new format.
