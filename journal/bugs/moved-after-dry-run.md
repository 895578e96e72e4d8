# `moved-after-dry-run`

Mended. After a patch of the level that kept the version, players could play on from states that its `validate` refuses.

## How it showed

A tester, a model, moved five online players out of the new level's bounds after the dry run had seen them. The patch succeeded, and they played on from there.

## Cause

A server called `validate` only as part of a migration, and a state of its own version has none.

## What failed

Leaders validated each player at its first login in an era, once the cluster had been patched. That was undone. A second tester showed that a teleport and a release no longer freed such a player, and that a mere upgrade locked players out (`teleport-cannot-free`).
A cure must know which era began with a change of the game, also after `adopt-store`, and must validate after the pending commands.

## Fix

Now [each release validates a player once](../decisions/validating-once.md), at its first login. Each saved player has the mark of the release that last allowed it. A state also passes if its pending commands mend it.

## Tests

`nobody_plays_from_a_saved_or_restored_state_that_the_patched_level_forbids`, in `crates/node/tests/behaviour/migrations.rs`. `sdk/host/tests/tally/validation.rs` has the teleport and the adoption.

## Cost

Once a cluster has been patched, each player costs one `validate` and one log entry for each release, and up to 6 bytes in its row. An input costs nothing more.
