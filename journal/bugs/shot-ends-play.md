# `shot-ends-play`

Open. A command from your backend to a bot counts as a violation of S6. It fails a trial, and ends `play` after ten minutes. Shooting a bot in the template's game does that.

A tester, a model, found it with real processes. It takes plain use of the unchanged game that `cargo surefoot new` writes.

## How it shows

Shoot a bot under `cargo surefoot play`. The game's own backend sends it to the centre spot. The bots' checker calls that "S6: nobody had issued the command", but says nothing until its round of 600 s is over. Then `up` stops the cluster and exits with 1. Its message quotes only the last line of the bots' log, which on a busy machine blames T1 or T2. A command that is sent to a bot by hand does the same. In a trial, which takes seconds, one command from a `--backend` fails a sound trial with the same violation. So the lab cannot test the recipes for a shot, a knock-back or an instance.

Runs that showed it: 3 of 3, each after 611 s, and 0 of 2 with `--control`. In a trial, 3 of 3, and 0 of 2. The script takes eleven minutes with `--under-up`, and otherwise runs the trial.

## The promise

The bots fail only "if they saw a promise broken" (`Bots::supervise`, crates/server/src/cli/up/children.rs). The recipe for a shot ends in a command, and docs/rewind.md says that "`up --backend` and the lab" run such a backend.

## Cause

`check_once` and `check_issued_by` (testing/check/src/commands.rs) take every command that the lab did not issue for an invented one. `load::run` (testing/lab/src/load.rs) ends `--endless` at any violation, and `Process::reap` (children.rs) ends `up` with it.

## Elsewhere

By reading, a deletion of a bot, or a restore under `up`.

## Proposed cure

Where another party may send commands, as in `load` or with `--backend`, take them from the player's list of applied commands, and replay those. And let `up` report what its bots found without stopping. A command that nobody sent must still be caught.

## Test

[Its script](../../testing/reproductions/studio/shot-ends-play.py) is expected to fail.
