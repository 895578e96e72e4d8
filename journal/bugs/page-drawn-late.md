# `page-drawn-late`

Open. If the machine's date jumps between a page's loading and `new Client`, the player is drawn 310 ms late.

A tester, a model, found it with real processes. It takes a step of the player's date between loading the page and `new Client`. A laptop's sleep should do the same where the monotonic clock stops, which was not tried.

## How it shows

Chromium's date moves on by 60 s in the menu. In every sample of the next 10 s of play, `poses().predicted` is 310 ms behind the prediction, so the controls lag as if nothing were predicted.

Runs that showed it: 3 of 3, and 0 of 2 without the step.

## The promise

B9, and `poses()`: "The poses to draw in this frame. Draw the player at `predicted`" (`index.d.ts`).

## Cause

`sdk/js/src/client.js` and `worker.js` take `performance.timeOrigin + performance.now()` for a shared clock. Each thread's origin is the date at its own start. `Track.at` then always gives the oldest of its 32 poses.

## Elsewhere

By reading: neighbours and figures are half a second later, and a step back ends all interpolation.

## Proposed cure

Measure the offset between the threads, by their messages.

## Test

[Its script](../../testing/reproductions/views/page-drawn-late.py) is expected to fail.
