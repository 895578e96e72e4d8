# A late copy of an import brought deleted players back

Mended. A deletion, or a later restore, bars the imports of every restore that began before it.

## How it showed

An import was sent to a frozen server, and repeated at another. The players were deleted, and the server woke. All 60 were back.

## Cause

Commands and deletions have keys, by which a late copy is known. An import has none, and was refused only after a login.

## Fix

A deletion sets the same mark as [a new era does for an online player](bug-restore-online.md). So does each import, to the era before its own restore.
A restore that begins after the deletion still brings the player back, as the guide says.

## Tests

In `crates/node/tests/behaviour/restores.rs`, the two that begin `a_late_copy_of_an_import`.

## Cost

One more small entry in the log for each import.

## What is left

A tool that calls `/v1/import` without `after` is safe only until the shard's next era. Nothing in such a request says which restore it is part of. `surefoot restore` always sends it.
