# `freed-player-fails-again`

Open. A player who was freed from a new wall bars every patch and restore until it next logs in.

A tester, a model, found it with real processes. It takes no fault, only the guide's teleport and `release` for an offline player.

## How it shows

The teleport waits for the player's next step. Meanwhile `restore` refuses a backup that was just taken, with "Player 7 could not play", although it can. `patch` refuses even a build of the same game. With `--quarantine`, it quarantines the player again. It is a regression.

Runs that showed it: 3 of 3. If the player logs in first, 0 of 1. On `9f52cbd2` and on the build from before `de42fa2b`, 0 of 1 each.

## The promise

"Send it a command that moves it out, and `surefoot release` it. That also frees those of `--quarantine`" (docs/patching.md).

## Cause

A login lets a state pass if its waiting commands mend it (`validate` in node/src/serve/migration.rs). `SavedPlayer::try_with` (node/src/dry_run.rs) and the restore's trial (server/src/rules.rs) judge the bare state. Both now also run for an unchanged game.

## Elsewhere

If the patch raised the version too, the guide's teleport gets 409, so that paragraph holds only for an unchanged version. That was run once.

## Proposed cure

Judge a player in one function, with its waiting commands, in all three places.

## Test

[Its script](../../testing/reproductions/upgrades/freed-player-fails-again.py) is expected to fail.
