# `narrow-lineage`: generated clients refused half of all lineages

Mended. The API's description declares each number wide enough.

## How it showed

A Go client that was generated from `openapi.json` could not read a receipt on 6 of 10 fresh clusters. The command was saved, so "repeat until it succeeds" never ended.

## Cause

utoipa describes a `u32` as `int32`, and a lineage is 32 random bits.

## Fix

Every unsigned number in the API was looked at. `lineage`, `game_version` and `valid_s` can use their top bit, and are `int64`. `world_seed` is `uint64`. The export's `after` is a string, like every other session ID. Eras stay below 2^30, and the rest are counts.

## Tests

`numbers_that_use_their_top_bit_are_declared_wide_enough`. It was written with the fix, and the earlier description has `int32` where it asks for `int64`.
