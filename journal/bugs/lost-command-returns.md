# `lost-command-returns`

Mended. A command that one version's migration dropped was called lost. If its player stayed away until a later version that keeps it, it was pending again.

## How it showed

It is what the fix of [`doomed-command-pending`](doomed-command-pending.md) left, and a test on a simulated clock showed it. A backend that had made up for the loss would have had the command's effect twice.

## Cause

A question was answered from a migrated copy, and nothing was logged.

## What failed

Saving the whole migration at the question. That replaced the old state, which is the way back from a bad patch.

## Fix

Before it answers, the leader logs `Change::LoseCommands`, which moves only those commands to the list of lost ones. The state and the other commands keep their old bytes and their version.

## Elsewhere

Reads, receipts and outcomes all pass through that one place. An import saves its migration already. The dry run only says what would be lost.

## Tests

`a_command_that_was_called_lost_stays_so_although_a_later_version_would_keep_it`, in `crates/node/tests/behaviour/migrations.rs`.

## Cost

The first such question brings the player into memory, and has its row written. A mended `migrate_command` no longer brings back a command that somebody has been told is lost.
