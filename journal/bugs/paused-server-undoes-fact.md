# `paused-server-undoes-fact`: a paused machine commits a change long after its deadline

Mended. A tester, a model, found it on real servers at `04a29ea8`. It lost confirmed changes of facts.

## How it showed

A put reached a server just as a hypervisor paused it. The backend waited out its deadline, and made a later change elsewhere. The server woke, and committed the old put, in 4 runs of 4.
Changes that other servers had passed on to it did the same. It also issued tokens with an old date, which an earlier kick barred, and took a late drain.

## Cause

A change was judged only by that server's date, which had stood still.

## Fix

The keeper judges a change against the head that its commit names. If that is later than the deadline, less the skew, the date is first [confirmed by a round of clocks](../decisions/confirmed-dates.md). Tokens, the time, drains and retirements always have it confirmed.

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `pause_with_a_change`). Also `a_date_is_confirmed_only_by_later_answers_that_bear_it_out` and `a_server_whose_date_trails_issues_no_old_token`.

## Cost

Nothing for a timely change. A token waits for a round trip between servers.
