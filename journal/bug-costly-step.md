# `costly-step`

Partly mended. With a costly step, one crash overloaded the survivors for good.

## How it showed

A game with a step of 30 µs had 330 players on three servers, each about half busy. After one was killed, play paused for 3.8 to 8 s, and the survivors stayed 99% busy.

## Cause

A pass made up to 12,000 deferred steps, whatever they cost. So long a pass looked like a quiet leader to the peers, which then began to replay too, and each kept the other at it.

## Fix

A worker makes fewer deferred steps in a pass after they have made one long. One whose passes are long anyway keeps its pace.

## Tests

The reproduction with a step of 30 µs now recovers. `a_crash_pauses_a_game_with_a_costly_step_no_longer_than_any_other`, with a step of 1 ms, in `testing/end-to-end/server/known_issues.rs`, is expected to fail. It depends on timing, so it only says so if the bug does not show.

## Cost

A takeover of a costly game is spread over more passes.

## What is left

With steps of 300 µs and 1 ms, a crash still pauses players for 3 to 4 s, because a takeover must repeat up to 500 steps for each player. The interval between logged states would have to follow the step's cost.
