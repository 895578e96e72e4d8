# `blocked-puck-crosses-plate`: the tutorial's puck tells of a plate that it was kept from

Mended. A tester, a model, found it on the real programs of `04a29ea8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer, in the sample code that a studio copies.
- **It takes** plain use: the tutorial's step 8, and a puck that another blocks just short of the plate.
- **The promise:** the event means "A puck has slid onto the plate". The template's backend opens the door for it.
- **What happened:** a puck that never got onto the plate told of 461 or 462 crossings in 5 s, in 3 runs of 3. The control, blocked half a metre further off, told of none.
  The flood needs a gap of under 8 mm. By reading, one false event needs only a gap that is shorter than a step, which is up to 25 cm.
- **The cause:** the tutorial slides after `level::step` (`docs/start/tutorial.md:376`), which has already emitted for the position before the slide (`src/level.rs:78`).
- **Elsewhere, by reading:** a slide onto the plate emits nothing. On the ferry, a slide also copies the ferry's motion into the puck's velocity.
- **The cure to try:** judge the plate after the slide, and tell the reader why.

## The fix

The plate is judged by `level::tell_of_plate`, after the slide, and the tutorial says why. A slide now takes only the blocked part from the velocity, so the ferry's motion stays out of it. Puck without contact steps as before.

## Test

`blockAPuck`, in `sdk/tests/solid-pucks.js`, which plays the tutorial's edits in a browser.

## Cost

None.
