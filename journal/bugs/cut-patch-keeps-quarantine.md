# `cut-patch-keeps-quarantine`

Mended. If `patch --quarantine` was interrupted just before it opened the world, and was then taken back, sound players stayed locked out of the old build.

A tester, a model, found it with real processes. It is what [`quarantine-outlives-patch`](quarantine-outlives-patch.md) left.

## How it shows

200 players are outside a smaller level. `patch --quarantine` gets SIGTERM as its first crash report reaches etcd. `status` says that the world is still closed, and the old build's `patch` opens it. A player is in quarantine, and its login is refused.

Runs that showed it: 2 of 2, and 0 of 2 with `--control`. The window is one write to etcd for each listed player, of whom there may be 256.

## The promise

"`patch` quarantines nobody if it is taken back" (CHANGELOG.md).

## Cause

`open` (crates/server/src/cli/patch/stages.rs) writes the crash reports one by one, and only then `Stage::Open`. A report names no release, so any build's leaders act on it.

## Elsewhere

By reading, the same follows if etcd fails between those writes. A repeated run forwards reports each player a second time.

## Fix

The plan stays in the coordinator until a world has opened. If that is another release's, `patch` releases whoever is in quarantine for just a failure of the plan. If it is cut short there too, the next run does so.

Reports that name their release would change every leader's reading of them, for a window of milliseconds. A patch on to a third build replaces the plan, and so still leaves those players to release.

## Test

`nor_has_one_that_was_cut_short_between_its_reports_and_its_opening`.
