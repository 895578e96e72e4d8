# `rotten-row-bars-backup`

Mended. One damaged row failed every backup, and named nobody.

## How it showed

A tester, a model, found it. With one bad bit among 70,000 players, `backup` got 503, even with `--skip-unreadable`.

## Cause

The store failed a whole scan for one row.

## Fix

Both stores return a damaged row as such, with its ID, and go on. An export names the player, and can skip it. See [damaged rows](../decisions/damaged-rows.md).

## Elsewhere

`merge-store` still refuses a shard with such a row, and now names the player. Going on would either delete the other copy's sound row, or pass an old state off as the latest.

## Tests

`a_scan_names_a_damaged_row_and_goes_on` and `a_merge_names_a_damaged_row_and_keeps_the_sound_one`, in `crates/store/tests/stores/embedded.rs`. PostgreSQL's is `a_studio_can_read_the_table_and_a_bad_row_costs_one_player`.

## Cost

None.
