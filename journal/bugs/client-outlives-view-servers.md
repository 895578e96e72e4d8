# `client-outlives-view-servers`

Mended. A player could see nobody once all the view servers in its ticket were replaced.

A tester, a model, found it with real processes. It takes an operator's act, with no fault.

## How it showed

Two view servers are replaced in turn by two at new addresses, and two or three run at all times. Players whose tile stayed with the last old one see nobody from then on, though a newcomer sees them. That should be a quarter of all tiles.

Runs that showed it: 3 of 3, and 0 of 2 if the last old one stays.

## The promise

V4 and V5. "You start another: it takes its share of the tiles at once, and their clients follow", and "run at least two" (docs/build/views.md).

## Cause

A watcher learns of a view server only when its own tile moves there, and never asks for another ticket, as in `ticket-without-views`. This is what is left of `browser-cannot-follow-a-new-view-server`.

## Fix

The player's leader [names a view server that runs](ticket-without-views.md).

## Tests

`a_player_whose_ticket_names_no_view_server_that_runs_is_told_of_one`, in `testing/end-to-end/server/views.rs`.

## Cost

Such a player sees nobody for up to 4 s, and as long again for each directory that is lost.
