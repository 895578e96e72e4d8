# `large-failure-breaks-read`

Mended. A read of over 256 players with many commands failed with no `partial`, however often it was repeated, if a late one of them could not be migrated or replayed.

A tester, a model, left it as a lead, and another model traced it by reading.

## Cause

[A bulk read](large-read.md) first asks for every player on condition that it is small, and chooses its status by those answers. A leader said "too large" before it looked at whether the player could be read at all.

## Fix

A leader gives a failure that it already knows of first (`is_unreadable`, in `crates/node/src/serve/resume.rs`).

## Elsewhere

A failure that first arises during the read, as when a migration is first tried or a shard goes away, still gives no `partial`, or breaks the connection. The repeat then has it. To try every migration at the first question would hold up the worker.

## Tests

`a_bulk_read_learns_at_its_first_question_that_a_large_player_cannot_be_migrated`, in `crates/node/tests/behaviour/patches.rs`.

## Cost

None.
