# `stop-while-closed-quarantines`

Mended. If the servers were stopped while a patch had switched but not opened, and the patch was then taken back, players stayed in quarantine for a build that was never open. If its migration crashed on them, the stop also ended servers.

A tester, a model, found it with real processes. It takes an operator's documented acts. It is another way to [`quarantine-outlives-patch`](quarantine-outlives-patch.md).

## How it shows

Twenty players are online at `patch --quarantine --keep-closed`, and the new build cannot migrate ten. All servers get SIGTERM, exit with 0, and start again. `patch` from the old build succeeds and mentions nobody. Those ten are refused, with the cause "this version cannot take it", which is not so of the version that runs.

With `--crash`, the migration aborts on six players, as the dry run had said. Two servers of three answer SIGTERM with SIGABRT, the third exits with 4, and two players stay quarantined.

Runs that showed it: 2 of 2, 1 of 1 with `--crash`, and 0 of 1 with `--control`, which stops nobody.

## The promise

Going back before the new build has been open "loses nothing" (docs/operate/patching.md). A failing player is quarantined "Once the world opens", and only "a crash that the dry run did not meet" ends a server. SIGTERM gives one of the exit codes of docs/operate/restarting.md (O9).

## Cause

A stopping leader writes its players to the store even while the world is closed. `position` (crates/node/src/serve/eviction.rs) runs the new build's migration for each row's position, and `migration::attempt` logs a quarantine if that fails. The dry run's crash reports, which would keep it from the fatal ones, are written only as the world opens.

## Elsewhere

By reading, a leader whose last follower stops does the same, so stopping all is not needed. The sound players' rows keep positions from the level that was taken back.

## Fix

While the world is closed, a row is written without a position, so none of the game's code runs for it. That covers a `position` that fails too. The next write of that player has one again.

## Test

`a_stop_before_the_world_has_opened_saves_everybody_and_quarantines_nobody`.
