# `freed-player-fails-again`

Mended. A player who was freed from a new wall barred every patch and restore until it next logged in.

A tester, a model, found it with real processes. It takes no fault, only the guide's teleport and `release` for an offline player.

## How it showed

The teleport waits for the player's next step. Meanwhile `restore` refuses a backup that was just taken, with "Player 7 could not play", although it can. `patch` refuses even a build of the same game. With `--quarantine`, it quarantines the player again. It is a regression.

Runs that showed it: 3 of 3. If the player logs in first, 0 of 1. On `9f52cbd2` and on the build from before `de42fa2b`, 0 of 1 each.

## The promise

"Send it a command that moves it out, and `surefoot release` it. That also frees those of `--quarantine`" (docs/operate/patching.md).

## Cause

A login lets a state pass if its waiting commands mend it (`validate` in node/src/serve/migration.rs). `SavedPlayer::try_with` (node/src/dry_run.rs) and the restore's trial (server/src/rules.rs) judge the bare state. Both now also run for an unchanged game.

## Fix

If a state of the game's version fails, both trials apply its waiting commands to a copy, and validate that. Each command has a guarded call of its own. `restore` now sends the commands with the states.

## Elsewhere

The rule is written in three places, since a login must spread the commands over passes, and the restore's trial has no types.

A state that must first be migrated is judged without its commands in all three. So if a patch also raises the version, a teleport does not help, and one for a player in quarantine gets 409. That was run once.

## Tests

`a_player_whom_a_waiting_teleport_frees_bars_no_patch_and_no_restore`, in `sdk/host/tests/tally/validation.rs`.

## Cost

The requests of a restore's trial are as large as those of its import.
