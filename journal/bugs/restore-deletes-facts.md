# A restore deleted facts, and then failed for good

Mended. A restore judges the world that would result before it begins its era, and never deletes a fact.

## How it showed

A tester, a model, moved ten carts after a backup, and put two new facts where the first had stood. `restore` rolled the players back, deleted all ten carts, and failed with 409, each time that it ran.
Another tester met the same after a patch to fewer slots, as `restore-with-fewer-slots`.

## Cause

`restore_facts` first deleted every fact that had moved, in transactions of their own, and then put batches that were each all or none.

## Fix

`cli/restore_facts.rs` makes a plan from the backup and one export of the cluster's facts. A server says which facts its game cannot read, and the command tries their regions on the same `Sketch` that servers use.
If any fact cannot be put back, the command names each and refuses. With `--skip-unfit-facts`, those stay as the cluster has them. One that stays may take another's room, so the plan is made again until it holds.

The moved facts are put first, in one transaction, in which facts can change places. The world is then a part of the one that was judged, so every other page has room.
If more than 4,096 have moved, all but the last page of them skip the check for room. If the command is interrupted there, some places have too many facts until it is run again.

Facts now come before players, just after the era has begun. A backend that takes a place in that moment makes the restore fail with no player changed and no fact deleted.

## The attack on the fix

Another tester, a model, stopped three servers of five. Every shard was served, but no change of facts could find its witnesses. The restore began its era, put one page of facts, and failed.
A server that tries the backup's facts now first looks for those witnesses. `a_restore_whose_facts_could_not_be_confirmed_changes_nothing` shows it.

The same tester found `slow-facts-bar-restore`: with a `migrate_fact` of 4 ms, a page of 4,096 old facts outlasted every time limit. A page now has at most 128 facts of an earlier version.

In `one-fact-bars-restore-of-all`, one fact crashed the migration, and the report barred the migration of every fact in the backup. It now bars only that fact.
Since each such fact ends a server, the command asks only one server to try them, and fails if that ends. Both have tests in `sdk/host/tests/rover/facts_in_a_patch.rs`.

## What was not done

To delete each moved fact in the transaction of its put fails when two facts have swapped places across pages. One transaction for a million facts would outlast the store's limit on a write.

## Tests

`a_restore_that_finds_facts_in_its_way_changes_nothing_or_leaves_only_those_out`, in `games/puck/bin/tests/tools/`, on both stores. `more_facts_than_one_request_takes_can_have_changed_places` guards what the deletions were for.
