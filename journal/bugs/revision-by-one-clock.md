# `revision-by-one-clock`: one wrong clock dated the whole log of facts

Mended. A tester, a model, found it with real processes.

## How it showed

One put through a server that was a day ahead moved the log's revisions there. Later ones only counted up by one, so a store that went back could have used them again.

## Cause

A revision was dated by the clock of the machine that wrote it.

## Fix

It goes by [the agreed date](../decisions/agreed-date.md), and a change gets 503 while there is none.

The machine's own clock is left in the feed's `unix_ms`, the list of failovers, a backup's header and the phase of the view feed's rounds. Nothing is decided by those.

## Test

`one_wrong_clock_does_not_date_the_log_of_facts`, which failed first.
