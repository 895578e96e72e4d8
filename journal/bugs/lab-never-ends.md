# `lab-never-ends`

Mended. A trial with a kill never ended if the game's steps did not replay.

A tester, a model, found it with real processes. It takes plain use of the lab, on a game with the very mistake that it is there to find.

## How it showed

The game's step calls `rand()`, and the scenario has a kill, as the tutorial's trial has. The trial of 14 s had not ended after 150 s. It prints "0 sessions on 3 servers" each second. Ctrl-C gives only "error: interrupted", with no verdict and no report, although the checker has found thousands of violations. A Rust game with too small a footprint hung in the same way in `scenarios/kill.toml`, with `--replies whole`, in 2 runs of 2. Without the kill, the trial fails at once and names the tick.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"It exits with 0 if the run passed, 1 if it failed" (docs/test/lab.md). "A session that does not come back within 15 s of its login counts in `sessions_unanswered` and fails the run" (docs/test/verdicts.md).

## Cause

After the kill, the heir quarantines the players whose steps do not replay, and a plain release does not free those. `seek_release` (testing/load/src/player/quarantine.rs) plans another `Act::ReadBack` after each refusal. That starts `Phase::Reading` with a new `since`, so `READ_PATIENCE` never passes. `Conductor::run` (testing/lab/src/trial/mod.rs) has no deadline of its own.

## Fix

A quarantined player [is no longer released](bots-release-the-poison.md), so its read-back counts as unanswered at once. A poisoner's does after 30 releases.

## Elsewhere

Every other phase of a virtual user already has its deadline, so the run was given none of its own.

## Tests

`the_lab_catches_rules_that_remember`, in `sdk/host/tests/rover.rs`.

## Cost

None.
