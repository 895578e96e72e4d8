# `tie-voids-kick`: a kick during a tie of two clocks barred nothing

Mended. A tester, a model, found it with real processes.

## How it showed

One clock of three was a minute ahead, and a player was kicked while another server restarted. Afterwards the old token logged in, even after a second kick.

## Cause

A tie went to the later date, so the bar was set a minute ahead. Such a bar was ignored, and no later kick could lower it.

## Fix

[A tie changes nothing](../decisions/agreed-date.md), for kicks, deletions, logins and expiry alike. A bar is never ignored, and a new kick replaces one that lies over an hour ahead.

## Tests

`a_kick_holds_that_was_made_while_one_clock_of_two_was_ahead`, which failed first, and those in `node/src/wall_clock/tests.rs`.
