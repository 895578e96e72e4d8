# `tutorial-test-passes`

Open. The edit that should fail the test in step 3 of the tutorial does not.

A tester, a model, found it with real processes. It takes following the tutorial.

## How it shows

The test still passes, so a newcomer concludes that it checks nothing.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`.

## The promise

"set `TOP_SPEED` to 100 and run it again: it names the player, the tick and the limit" (docs/tutorial.md, step 3).

## Cause

`check_limits` (games/puck/src/lib.rs) now allows `TOP_SPEED + FERRY_SPEED` everywhere, and the step clamps by the same constant.

## Proposed cure

Name an edit that does fail, and have the tutorial's test make it.

## Test

[Its script](../../testing/reproductions/studio/tutorial-test-passes.py) is expected to fail.
