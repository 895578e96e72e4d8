# `tutorial-test-passes`

Mended. The edit that should fail the test in step 3 of the tutorial did not.

A tester, a model, found it with real processes. It takes following the tutorial.

## How it shows

The test still passes, so a newcomer concludes that it checks nothing.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`.

## The promise

"set `TOP_SPEED` to 100 and run it again: it names the player, the tick and the limit" (docs/start/tutorial.md, step 3).

## Cause

`check_limits` (games/puck/src/lib.rs) now allows `TOP_SPEED + FERRY_SPEED` everywhere, and the step clamps by the same constant.

## Fix

The tutorial has the puck move four times as far as its velocity allows. A lower limit cannot fail, since the step obeys the same constant.

## Test

"the tutorial's edit fails the game's test, which names the limit", in `sdk/tests/new-game.test.js`, takes the edit from the tutorial's text.
