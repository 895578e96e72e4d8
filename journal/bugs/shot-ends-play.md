# `shot-ends-play`

Mended. A command from a studio's backend to a bot counted as a violation of S6. It failed a trial, and ended `play` after ten minutes.

A tester, a model, found it with real processes. It takes plain use of the unchanged game that `cargo surefoot new` writes.

## How it showed

Shoot a bot under `cargo surefoot play`. The game's own backend sends it to the centre spot. The bots' checker calls that "S6: nobody had issued the command", but says nothing until its round of 600 s is over. Then `up` stops the cluster and exits with 1. Its message quotes only the last line of the bots' log, which on a busy machine blames T1 or T2. A command that is sent to a bot by hand does the same. In a trial, which takes seconds, one command from a `--backend` fails a sound trial with the same violation. So the lab cannot test the recipes for a shot, a knock-back or an instance.

Runs that showed it: 3 of 3, each after 611 s, and 0 of 2 with `--control`. In a trial, 3 of 3, and 0 of 2. The script takes eleven minutes with `--under-up`, and otherwise runs the trial.

## The promise

The bots fail only "if they saw a promise broken" (`Bots::supervise`, crates/server/src/cli/up/children.rs). The recipe for a shot ends in a command, and docs/build/rewind.md says that "`up --backend` and the lab" run such a backend.

## Cause

`check_once` and `check_issued_by` (testing/check/src/commands.rs) take every command that the lab did not issue for an invented one. `load::run` (testing/lab/src/load.rs) ends `--endless` at any violation, and `Process::reap` (children.rs) ends `up` with it.

## Fix

Under `load --endless`, which is how `up` runs its bots, or `--beside-backend`, and in a trial with `--backend`, the checker takes a marked command that the lab has not issued for the backend's, and replays it. The player's list must then have it at that place, once, and under a key that is not the lab's.
So a command that no list has, one that no reply marks, and one that is applied twice are still caught. Any other run takes no foreign command at all.

## Other ways

A proxy in front of the backend would know each key. But `load` has no say in where a backend connects, and a backend learns the servers' own addresses from the status. It was not built.

## Elsewhere

A deletion of a bot, or a restore, is still a broken promise to the bots, which are not told of it. `up` still ends at a violation.

## Tests

`testing/check/tests/promises/foreign.rs`.

## Cost

Beside a backend, a server that made up both a command and a key for it would pass. A list has no bytes, so a foreign command that no reply has marked, as the fifth within a round trip, leaves a state undecided. That fails a trial, but is no violation, and does not end `play`.
