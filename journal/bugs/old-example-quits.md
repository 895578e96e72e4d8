# `old-example-quits`

Mended. The previous release's `sdk/examples/play.c`, linked with the new library, quit in healthy play if its token had no views.

A tester, a model, found it with real processes.

## How it shows

With `SUREFOOT_VIEWS` empty, it leaves after 5.4 s, with exit code 0.

Runs that showed it: 3 of 3, one of them with the old file itself. None in one run with a view server, or in one with the previous release's library.

## The promise

The previous release said that `needs_token` means that the token "has been refused for good, or has brought no state for 10 s".

## Cause

Since `100e6adb`, `Player::needs_token` (sdk/player/src/player.rs) also means that views are missing. An empty list turns that on too.

## Fix

`needs_token` means what it did. A new call told of missing views, until [the cluster could name a view server](ticket-without-views.md).

## Elsewhere

A page's `needs_ticket` could always be set during play, for a missing URL.

## Tests

`a_player_whose_ticket_names_no_view_server_that_runs_is_told_of_one`, in `testing/end-to-end/server/views.rs`.

## Cost

None.
