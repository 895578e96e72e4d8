# `two-old-histories`

Mended. A command that a restore undid could be called `applied`, if `9de5545` began the player's history in two clusters.

## How it showed

A player had commands in two clusters, both with lineage 0. One's backup was restored into the other. The other's first command passed for one that the backup had forgotten.

## Cause

This is [`early-receipt`](early-receipt.md), in data that has no lineage. The guide of `9de5545` named that limit.

## Fix

A restore is the one moment at which both logs are at hand. If both have lineage 0, and they share neither a command nor a later era, it marks era 0 as `disputed`. That mark stays through later restores and backups.
A receipt of that era then gets `applied` or `lost` if the log has the key or [the fingerprint](latest-receipt.md) of the command in its place, and otherwise `unknown`.
A pending command of unknown fate is given up, and not applied twice.

No better answer exists for a place whose key `9de5545` forgot. An old dump of the same history, with the backup restored over it, gives the same two logs, and there the command is applied.

## Tests

In `crates/node/tests/behaviour/restores.rs`, `a_command_of_one_history_without_a_lineage_is_not_taken_for_one_of_another` and `a_command_whose_place_is_among_the_nameless_of_another_old_history_is_not_called_applied`.
The model has `no_answer_is_false_after_a_restore_has_joined_two_histories_without_a_lineage`.

## Cost

A restore in one cluster can look the same, if `9de5545` began the player and none of the backup's commands is still known. Commands of era 0 that the backup had long forgotten are then `unknown`, where they were rightly `applied`.
Those since the backup, which are what a backend asks about, stay `lost`.

## The attack

The mark itself could give a false `applied`, for a command that the backup listed as lost. [That is mended](carried-crowded-out.md#the-attack).

## A third cluster's receipt

The two logs may never meet: the cluster that gave the receipt is gone, and another's backup fills a third. Or `9de5545` itself made the restore.
The log and the question are then, byte for byte, those of a command that the backup's own cluster applied and forgot. We first held that no answer could be both true and useful. But the backend can know what the cluster cannot.

So a receipt with no lineage, or with 0, is never called `applied` for its place alone. It gets `unknown`, unless the question has `one_history`: the backend's word that no second cluster began a history for that player.
With that word the answers are as they were. Commands whose keys or fingerprints are known, and those that are `lost`, need none.

The cost is that field, for a backend that asks about commands of such a history which are older than the player's last 576, or than the last 64 that `9de5545` applied.

`a_receipt_without_a_lineage_from_a_third_cluster_is_not_taken_for_one_of_the_backups` was expected to fail, and is now among the tests above. `a_fate_is_unknown_only_to_a_backend_that_may_have_dropped_a_receipt` asks real servers, with the word and without.

### The attack on that

Another reader found no false answer, by reading: the rule only ever turns `applied` into `unknown`, and the API has no other way to an outcome. After an upgrade from `9de5545`, 64 real receipts without a lineage were all `pending`, or `lost` where a loss had been accepted.
But the tests' helper had come to ask by the new rule, which hid the mark `disputed` from its test. [That is mended](../test-reviews/thirteenth-check.md).
