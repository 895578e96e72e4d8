# `page-drawn-late`

Mended. If the machine's date jumped between a page's loading and `new Client`, the player was drawn 310 ms late.

## How it showed

A tester, a model, found it with real processes, in 3 runs of 3. Chromium's date moved on by 60 s in the menu. From then on `poses().predicted` was 310 ms behind the prediction, so the controls lagged as if nothing were predicted.

## Cause

`sdk/js/src/client.js` and `worker.js` took `performance.timeOrigin + performance.now()` for a shared clock. Each thread's origin is the date at its own start. `Track.at` then always gave the oldest of its 32 poses.

## Fix

The thread dates everything by its own monotonic clock. The page measures the offset to that by the message that came fastest, and reads no date to draw.

## Elsewhere

Neighbours and figures are drawn by the same clock, and a step back is mended too. A snapshot's `at` is now by the page's clock, as `index.d.ts` says.

## Tests

`a page draws on time, whatever its date and however late its thread began`, in `web/tests/links.test.js`.

## Cost

Poses are drawn later by the delay of the fastest message.
