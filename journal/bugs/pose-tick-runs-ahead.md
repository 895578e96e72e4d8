# `pose-tick-runs-ahead`: in JavaScript, a neighbour's `tick` is ahead of its place

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer, a small one. **It takes** plain use of `neighbours()` in a browser.
- **The promise:** of `tick`, "For a neighbour that has a `world_time`, it is that" (`sdk/js/src/index.d.ts:19`). The template's `Shot::at` asks for "the `tick` of the neighbour".
- **What happened:** in Chromium, 65 to 77% of about 3,800 poses had a `tick` over half a tick from their `world_time`, in 2 runs of 2. The control only shows that the page drew. It was up to 5 ticks, and 156 in a run with slowed time.
  Rewinds to `tick` missed the drawn place by over 10 cm in 66 of 4,002 poses, and by up to 30 cm. Rewinds to `world_time` missed in none of 4,213.
- **The cause:** `Track.at` interpolates `world_time` and not `tick` (`sdk/js/src/track.js:30`).
- **The cure to try:** interpolate a neighbour's `tick` too.

## The fix

`Track.at` gives a neighbour's `tick` its interpolated `world_time`. The player's own stays a count of steps.

## Test

`web/tests/track.test.js`.

## Cost

None.
