# `moved-after-dry-run`

Open. After a patch of the level that kept the version, players can play on from states that its `validate` refuses.

## How it showed

A tester, a model, moved five online players out of the new level's bounds after the dry run had seen them. The patch succeeded, and they played on from there.

## Cause

A server called `validate` only as part of a migration, and a state of its own version has none.

## What failed

Leaders validated each player at its first login in an era, once the cluster had been patched. That was undone. A second tester showed that a teleport and a release no longer freed such a player, and that a mere upgrade locked players out (`teleport-cannot-free`).
A cure must know which era began with a change of the game, also after `adopt-store`, and must validate after the pending commands.

## Tests

`nobody_plays_from_a_saved_or_restored_state_that_the_patched_level_forbids`, in `crates/node/tests/behaviour/migrations.rs`, is expected to fail.
