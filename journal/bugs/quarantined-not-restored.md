# `quarantined-not-restored`

Mended. A restore skipped a quarantined player who had no row, and gave a false reason.

## How it showed

A tester, a model, found it. After the store was lost, `restore` said that the player had been online or deleted meanwhile. Once released, it started anew.

## Cause

An import first spawned the player, which a quarantine forbids, although the import brings its own state. The API then listed every kind of failure as `refused`.

## Fix

An import begins from a tombstone, as [`read-runs-spawn`](read-runs-spawn.md) tells. The player stays in quarantine, and is told of the loss at its next login. The answer's new list `failed` has the reason for each player who was refused for another cause than a visit or a deletion, and `restore` prints it.

## Elsewhere

An import over a quarantined player's tombstone, and of a player on whom `spawn` fails, work too.

## Tests

`a_restore_brings_back_a_quarantined_player_who_has_no_state`, in `crates/node/tests/behaviour/unspawned.rs`. `a_refused_import_does_not_make_a_player` now expects the true reason for a state of the wrong size.

## Cost

None.
