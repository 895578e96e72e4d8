# `second-tab-out-of-sight`

Mended. Two tabs of the demo could begin too far apart to see each other.

A tester, a model, found it with real processes. It takes plain use of the demo.

## How it shows

In Chromium, two tabs of six began beyond the range of view.

## The promise

"Open a second tab to meet yourself" (docs/build/browser.md).

## Cause

The page draws its player's ID by chance, and Skyreach's `spawn` spreads players further than the 200 m that they see.

## Fix

The page asks the rules where each ID that it draws would begin, and takes the first within 10 m of the origin. That takes about 300 draws.

Another `spawn` would change the game's identity, and so refuse saved worlds. A teleport would begin every visit with a correction.

## Test

"two new tabs begin side by side, and see each other", in `web/tests/messages.test.js`. The tester's script gave the tabs their IDs, so it cannot judge this fix.
