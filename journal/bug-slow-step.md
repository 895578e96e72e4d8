# `slow-step`

Open. One player whose step takes 15 ms stops every other.

## How it showed

Within 20 s all 40 honest players, on four servers, had paused for over 2 s, the worst for 18 s. Nobody was quarantined. A step that sleeps does the same.

## Cause

The watchdog blames only a single call of 40 ms. The busy owner is taken for dead, and each candidate then repeats hundreds of those steps and is taken for dead too.

## Fix

None has been made yet. A trial that quarantined whoever took a tenth of a worker's second was dropped: it also quarantined honest players who were catching up after a crash, 9 of 9 with a step of 1 ms. A step must be judged against the game's usual one.

## Tests

`a_player_whose_step_is_slow_pauses_nobody_else`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail. It depends on timing, so it only says so if the bug does not show.
