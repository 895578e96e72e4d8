# `paused-server-kicks-again`: a kick acts a second time when its server wakes

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A server was paused during a kick's two seconds. The backend repeated the kick elsewhere, and the player came back. The server woke, and kicked it again, in 3 runs of 3.

## Cause

The mend of [`kick-misses-stepped-token`](kick-misses-stepped-token.md) kicked again, with no key and no deadline, if the date had jumped. A date that catches up after a pause jumps too.

## Fix

The second kick is deleted. Instead the leader's date is [confirmed by a round of clocks](../decisions/confirmed-dates.md) before the first.

## Tests

`a_kick_that_is_cut_short_by_a_freeze_acts_once_although_the_date_jumps`, with real servers.

## Cost

None. A kick just after a step of the clocks takes two seconds, and no longer four.
