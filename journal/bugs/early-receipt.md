# A new cluster's receipt was taken for the old cluster's

Mended. A receipt and a player's log now name the cluster in which the player's history began.

## How it showed

A player played in a new cluster before its restore, and a command was confirmed and applied. The restore undid it and printed no `Lost:` line, and `/v1/command-outcomes` said `applied`.

## Cause

Both clusters count from tick 0 of era 0. So the receipt lay before the last command that the backup had forgotten, and passed for one of those.

## Fix

A player's first command or deletion gives its log a `lineage`: 32 bits of the cluster's ID. Receipts and backups carry it, and a forgotten command is recognised only by a receipt of the same lineage.
A backend that drops the field still gets the true answer for each command that the restore listed as lost.

Founding each cluster in an era from the calendar would do the same. But every first tick would have 18 digits, and era 0 would no longer tell a game that nothing was ever lost.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `a_command_from_before_a_new_clusters_restore_is_not_taken_for_one_of_the_old_clusters`. The model in `crates/node/src/commands/model.rs` founds new clusters.
With real processes, `a_backend_learns_which_commands_a_new_cluster_lacks` checks that two clusters' lineages differ.

## Cost

A field in each receipt, and about nine bytes in the row of a player who has had a command.

## What is left

Histories that an older build began all have lineage 0, so two of those could still be confused. That has been mended since, as [`two-old-histories`](two-old-histories.md).

## The attack

Two histories with lineage 0 do give a wrong answer, and the guide had dropped that limit. It is mended as [`two-old-histories`](two-old-histories.md).
