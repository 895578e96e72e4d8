# `dropped-write-confirmed`

Mended. `surefoot store` confirmed a write that it discarded over a damaged row.

## How it showed

A tester, a model, found it. One bit went bad in an online player's row. The player left after 1,100 steps and was evicted, and the servers exited with 0. The store had none of those steps.

## Cause

The store never replaced a damaged row, in case that was the later one, and had no way to say so.

## Fix

The store replaces it. The writers make that safe: none writes a player unless it has read a sound row, or none, since it last could have been behind. See [damaged rows](../decisions/damaged-rows.md).

## Elsewhere

Both stores still skip a row that is no later than a sound one which they hold. They then have that state or a later one, unless somebody has changed the table by hand.

## Tests

`a_confirmed_write_over_a_damaged_row_is_kept`, in `crates/store/tests/stores/embedded.rs`, and `a_salvaged_player_never_replaces_a_damaged_row_and_holds_up_no_export`, in `crates/node/tests/behaviour/damage.rs`.

## Cost

None.
