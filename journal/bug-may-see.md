# `may-see`

Open. A player on whom `may_see` crashes ends every view server.

## How it showed

All three view servers ended in turn, and nobody was quarantined. After a loop, one stayed stuck and kept its tiles.

## Cause

`run` in `crates/server/src/view/pass.rs` catches only panics, and a view server cannot report a player.

## Fix

None has been made yet. The view server should watch that thread, and name the pair to the cluster.

## Tests

`a_player_on_whom_may_see_crashes_costs_one_view_server`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
