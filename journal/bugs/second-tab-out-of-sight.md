# `second-tab-out-of-sight`

Open. Two tabs of the demo can begin too far apart to see each other.

A tester, a model, found it with real processes. It takes plain use of the demo.

## How it shows

In Chromium, two tabs of six began beyond the range of view.

## The promise

"Open a second tab to meet yourself" (docs/browser.md).

## Cause

The page draws its player's ID by chance, and Skyreach's `spawn` spreads players further than the 200 m that they see.

## Proposed cure

Have the demo's tabs begin within sight of each other.

## Test

[Its script](../../testing/reproductions/page/second-tab-out-of-sight.py) is expected to fail.
