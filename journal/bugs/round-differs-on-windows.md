# `round-differs-on-windows`

Mended. In a client that was built with MinGW, `round` of the largest float below one half gave 1, where the servers got 0.

A tester, a model, found it with real processes, under Wine. It takes plain use, but a rare value.

## How it showed

Rules in C compute a cell as `roundf(0.49999997f)`, with the guide's flags. In 3 s the Windows client was corrected 96 times. It predicted cell 1, and the servers confirmed 0.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, which rounds 0.25.

## The promise

C6: the allowed floating point gives the same bytes with MinGW. `round` is among those that "are exact" (docs/build/floats.md). S9: an honest client is not corrected.

## Cause

MinGW's own `roundf` is wrong there, and neither sdk/c/src/mingw.h nor crates/game/src/mingw.rs replaces it. sdk/tests/math.c compares `round`, and so must lack that value.

## Fix

The header and the game's crate replace `round` and `roundf`, as they do `fma`.

## Elsewhere

Doubles were wrong too. With these values added, every other allowed function still agrees with Linux's.

## Tests

`sdk/tests/math.c` now draws the numbers next to a half. `round_takes_only_a_half_for_a_tie` is in `games/skyreach/tests/determinism.rs`, which also runs under Wine.

## Cost

Windows clients must be rebuilt to get it.
