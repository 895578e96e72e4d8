# `json-view`

Open. Reading a player on whom the game's `Serialize` crashes ends each server that is asked.

## How it showed

A backend that tried the next server ended three of four. No disk was sealed, so 24 of 32 shards stayed stalled. A loop there holds an HTTP thread for good.

## Cause

`view` and `parse_command` in `crates/server/src/rules.rs` run on the HTTP threads, which no watchdog watches. Only panics are caught.

## Fix

None has been made yet. They should run on a watched thread, whose watchdog seals the disks and reports the player.

## Tests

`reading_a_player_whose_json_crashes_costs_one_server`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
