# `step-misdates-frames`

Mended. When one server's clock stepped ahead, its feed dated a few frames by that clock.

A tester, a model, found it with real processes. It takes one wrong clock. It is a remainder of [`feed-dated-by-one-clock`](feed-dated-by-one-clock.md).

## How it shows

One clock of three steps an hour ahead while a subscriber reads that server's feed at 100 frames a second. Two or three whole frames have a `unix_ms` that is an hour ahead, and the next are right again.

Runs that showed it: 2 of 2, at the first step and the second, and 0 of 1 with `--control`. A recorded run with six servers had one such frame at 10 a second.

## The promise

"Go by each frame's `unix_ms`" (docs/reference/api.md), which is "When it was taken" (`openapi.json`). A server whose clock is off "goes by the others'" (docs/internals/going-back.md).

## Cause

A step ahead makes `WallClock::set` (crates/node/src/wall_clock.rs) forget the date until the next vote. `Hub::shown_unix_ms` (crates/server/src/hub.rs) then falls back on the machine's clock, just when that is least to be trusted.

## Elsewhere

The status's list of failovers uses it too. By reading, so do the frames of a server that has just started with a wrong clock, and all of them while the clocks are tied.

## Fix

Between two votes, frames and failovers go by the last agreed date. A new subscriber waits up to a second for the first. A server that has never had a date, as in a tie of clocks, still showed its own, which became [`frame-dated-by-one-clock`](frame-dated-by-one-clock.md).

## Test

`no_frame_is_dated_by_a_clock_that_has_just_stepped`, in `testing/end-to-end/server/feeds.rs`.
