# `frame-dated-by-one-clock`

Mended. After a restart of all, a server with a wrong clock dated its feed's frames by that clock until a date was agreed.

A tester, a model, found it with real processes. It is what [`step-misdates-frames`](step-misdates-frames.md) left.

## How it showed

One clock of three was a day ahead, and its server was started first. Its frames were dated a day ahead, and then went back. A subscriber is told to go by that date. That showed in 3 runs of 3.

## Cause

`Hub::shown_unix_ms` fell back on the machine's clock until the first agreement.

## Fix

That function is deleted, so the hub offers no date but an agreed one. The feed answers 503 until there is one.

## Elsewhere

The status's list of failovers used it too. Failovers are now timed by the monotonic clock, and dated once there is a date.

## Test

`a_server_that_has_agreed_on_no_date_gives_no_frame`, in `testing/end-to-end/server/feeds.rs`.

## Cost

A server with no date gives no feed. It admits nobody either.
