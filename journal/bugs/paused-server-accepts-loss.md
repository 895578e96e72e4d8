# `paused-server-accepts-loss`: a paused machine takes an operator's word after its deadline

Mended. A tester, a model, found it on real servers at `04a29ea8`. It lost players' progress.

## How it showed

An acceptance of the store's loss reached a server as it was paused, and timed out. The operator turned to a merge. The server woke and accepted the loss, so the merge brought back none of 24 players.

## Cause

That of [`paused-server-undoes-fact`](paused-server-undoes-fact.md).

## Fix

Before the first write of `resume`, `accept-loss` or a restore's era, the date is [confirmed by a round of clocks](../decisions/confirmed-dates.md).

## Tests

`a_server_whose_date_trails_takes_no_late_word`, with real servers. There the date trails because the other clocks are set forward.

## Cost

A word takes a few milliseconds more.
