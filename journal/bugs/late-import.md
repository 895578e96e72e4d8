# A late copy of an import brought deleted players back

Mended. A deletion, or a later restore, bars the imports of every restore that began before it.

## How it showed

An import was sent to a frozen server, and repeated at another. The players were deleted, and the server woke. All 60 were back.

## Cause

Commands and deletions have keys, by which a late copy is known. An import has none, and was refused only after a login.

## Fix

A deletion sets the same mark as [a new era does for an online player](restore-online.md). So does each import, to the era before its own restore.
A restore that begins after the deletion still brings the player back, as the guide says.

## Tests

In `crates/node/tests/behaviour/restores.rs`, the two that begin `a_late_copy_of_an_import`.

## Cost

One more small entry in the log for each import.

## The attack

An import without `after`, which is what a tool written for `9de5545` sends, was safe only until the shard's next era. After that, its late copy brought a deleted player back.

**That is mended.** Such an import now counts as begun in era 0, and a player takes only one: a repeat is answered and changes nothing, and any other is refused. It still serves to fill a new cluster.
The cost is that a tool which restores a cluster for a second time must add `after`, or find its players under `refused`. The simulator now sends `after`, as `surefoot restore` does.
The test is `a_late_copy_of_an_import_that_names_no_restore_undoes_nothing_in_any_era`.
