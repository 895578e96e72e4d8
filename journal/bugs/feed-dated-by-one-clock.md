# `feed-dated-by-one-clock`

Mended. The feed dated its frames by the machine's own clock, even where the cluster had outvoted that.

A tester, a model, found it with real processes. It takes one wrong clock.

## How it showed

With one clock of three a minute ahead, that server's frames have a `unix_ms` a minute after its own `/v1/time`. A subscriber that goes by that date, and moves to another server, would take a minute of fresh frames for stale ones.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`. A recorded run with one stepping clock had 223 misdated frames of 1,644.

## The promise

Late frames are told by their date: "go by each frame's `unix_ms`" (docs/reference/api.md), which is "When it was taken" (`openapi.json`). A server whose clock is off "goes by the others'" (docs/internals/going-back.md), though that page does not list the feed.

## Cause

`take_frame` (crates/server/src/http/feed.rs) calls `crate::unix_ms`, and not `Hub::unix_ms`.

## Fix

Frames go by `Hub::shown_unix_ms`: the agreed date, and the machine's only [until there has been one](step-misdates-frames.md).

## Elsewhere

So does the status's list of failovers now. The view feed uses its own clock only to time its rounds.

## Tests

`frames_are_dated_by_the_clusters_clocks`, in `testing/end-to-end/server/feeds.rs`.

## Cost

None.
