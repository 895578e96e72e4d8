# `lab-misses-footprint`

Mended. With `--replies whole`, the lab passed a step that wrote outside its footprint.

A tester, a model, found it with real processes. It takes plain use, with `--replies whole`.

## How it showed

Every 300th step writes outside the footprint. With whole states, the trial passes with no violation and no note. Yet in a trial with a kill, three of this game's ten players never came back. With deltas or digests the trial fails, and `determinism` names the byte. One such control, with no kill, had not ended after 120 s: see `lab-never-ends`.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"The test in step 3 and the lab fail if a step writes anywhere else" (docs/start/tutorial.md), and "so does the lab, at every step" (`Game::footprint`).

## Cause

The checker (testing/check/src/chain.rs) never calls `footprint`. It only notices a reply that lacks the stray bytes.

## Fix

The checker holds each step that it replays to the footprint, and names the byte under S5.

## Elsewhere

Lean players and reused predictions are not replayed. They go by step codes, deltas or digests, in which a stray byte shows as a mismatch.

## Tests

`s5_a_step_that_writes_outside_its_footprint_though_replies_are_whole`, in `testing/check/tests/promises/limits.rs`.

## Cost

A copy and a comparison of the state for each step that the lab replays. Lean players pay nothing.
