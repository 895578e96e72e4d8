# `slow-link-voids-kick`: slow links between servers put the date back, and kicks barred nothing

Mended. A tester, a model, found it with real processes.

## How it showed

Every clock was right, and the servers' packets to each other were held up for 1.5 s. Tokens from before a confirmed kick then logged in.

## Cause

Gossip was dated by when it was read, so the other servers' clocks seemed slow, and outvoted the leader's. It set the bar before the tokens' dates.

## Fix

[No delay moves the date](../decisions/agreed-date.md).

The first design ignored every answer that took over 500 ms. A server that started behind slow links then never had a date. Now a slow answer can bear its own clock out.
If that clock is wrong too, by less than the round trip, its date is as wrong until an answer is quick.

## Test

`links_that_stay_slow_move_no_date_and_leave_no_server_without_one`, which failed on the first design.
