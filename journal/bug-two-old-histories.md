# `two-old-histories`

Open. A command that a restore undid can be called `applied`, if `9de5545` began the player's history in two clusters.

## How it showed

A player had commands in two clusters, both with lineage 0. One's backup was restored into the other. The other's first command passed for one that the backup had forgotten.

## Cause

This is [`early-receipt`](bug-early-receipt.md), in data that has no lineage. The guide of `9de5545` named that limit.

## Fix

None. Such receipts and backups do not say which cluster made them. An answer of `unknown` would not be false, and has not been tried.

## Tests

`a_command_of_one_history_without_a_lineage_is_not_taken_for_one_of_another`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

None yet.
