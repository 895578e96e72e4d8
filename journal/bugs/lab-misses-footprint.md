# `lab-misses-footprint`

Open. With `--replies whole`, the lab passes a step that writes outside its footprint.

A tester, a model, found it with real processes. It takes plain use, with `--replies whole`.

## How it shows

Every 300th step writes outside the footprint. With whole states, the trial passes with no violation and no note. Yet in a trial with a kill, three of this game's ten players never came back. With deltas or digests the trial fails, and `determinism` names the byte. One such control, with no kill, had not ended after 120 s: see `lab-never-ends`.

Runs that showed it: 3 of 3, and 0 of 3 with `--control`.

## The promise

"The test in step 3 and the lab fail if a step writes anywhere else" (docs/tutorial.md), and "so does the lab, at every step" (`Game::footprint`).

## Cause

The checker (testing/check/src/chain.rs) never calls `footprint`. It only notices a reply that lacks the stray bytes.

## Proposed cure

Hold each replayed step to the footprint, which would also name the byte. And fail a run in which a follower's replay has differed.

## Test

[Its script](../../testing/reproductions/studio/lab-misses-footprint.py) is expected to fail.
