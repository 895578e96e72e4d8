# `upgrade-doubts-no-facts`: an upgrade leaves the facts in doubt, if there has never been one

Mended. After the upgrade from `5205a21d` of a game with slots for facts and no fact, requests for facts and backups failed until a loss was accepted.

A tester, a model, found it with real processes. It showed in 5 runs of 5.

## Cause

The patch's own fence was the first record of the log, so its tip was 1. The old servers were replaced before they had noted that, and a missing note was excused only at a tip of 0.

## Fix

A missing note is excused while the log has nothing but fences, and no server has noted more.

By reading, the same would follow if a game dropped its facts, its store was adopted, and a patch brought facts back. So a new server now begins its note whether or not the game has facts. That case has no test.

## Tests

`upgrades_a_game_that_has_had_no_fact`, in `sdk/host/tests/tally/upgrades.rs`.

## Cost

One small file at the first start of a server whose game has no facts.
