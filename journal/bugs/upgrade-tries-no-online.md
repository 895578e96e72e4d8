# `upgrade-tries-no-online`

Mended. The dry run of an upgrade from `9f52cbd2` tried no online player.

A tester, a model, found it with real processes, within minutes of the change that caused it. No release had it.

## How it showed

Twenty online players were outside the new level. It printed "Players tried: none", and passed.

## Cause

When [deleted players' commands](closed-patch-skips-online.md) came to be tried, those with none were skipped. A player from the feed is built on a tombstone, and still counted as deleted. Only old servers are asked by their feeds, and no test has those.

## Fix

Whether it is deleted follows from its state, in the one place that builds it.

## Test

`a_dry_run_has_something_to_try_on_a_state_from_the_feed`.
