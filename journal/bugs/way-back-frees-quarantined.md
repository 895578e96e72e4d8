# `way-back-frees-quarantined`

Mended. Taking a patch back released a player who had been in quarantine before it.

A tester, a model, found it with real processes, within minutes of the change that caused it. No release had it.

## How it showed

A player was held for a crash. A later `patch --quarantine --keep-closed` failed on it in the same way, and was taken back. Its next login ended a server.

## Cause

The fix of [`cut-patch-keeps-quarantine`](cut-patch-keeps-quarantine.md) knew its own reports only by player, call and message.

## Fix

A planned report's message begins with the number of its patch and the ID of its cluster. If that patch is also cut short after its report, which replaces the earlier one, such a player is still released.

## Test

`the_way_back_frees_nobody_who_was_held_already`.
