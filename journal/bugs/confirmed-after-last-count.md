# `confirmed-after-last-count`

Mended. A stopping server confirmed commands after it had counted its players as saved, and exited with 0.

## How it showed

A tester, a model, found it. The store paused for half a second during a stop of all. Commands that were waiting for rows then got 200, and were only on the disks, which exit code 0 allows an operator to throw away.

## Cause

A leader tested whether it was closed when a request arrived, and not when the row came. The server also took its count some time before its workers stopped.

## Fix

Every operation goes through `resume::run`, which makes that test at the act: see [one way in and one way out](../decisions/one-way-through-a-shard.md). A worker counts whom it leaves behind as it stops, and that count gives the exit code.

## Elsewhere

Waiting kicks, deletions, imports and logins take the same path.

## Tests

`what_waited_for_a_row_changes_nothing_after_the_last_count`, in `crates/node/tests/behaviour/late_acts.rs`.

## Cost

A request whose row comes while its shard's commits are late is now repeated by its server.
