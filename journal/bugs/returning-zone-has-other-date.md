# `returning-zone-has-other-date`

Mended. After two servers of five were away for a moment, they and the rest can have dates that differ by up to a second, for up to 100 s. `/v1/time` then depends on who is asked, and a later token is refused as superseded.

A tester, a model, found it by reading, and showed it with real processes and libfaketime. The fixes of [`even-cluster-has-two-dates`](even-cluster-has-two-dates.md) and [`restart-skips-the-slew`](restart-skips-the-slew.md) leave it, and the build before has it too.

## How it shows

Of five servers, 4 and 5 have clocks that are 0.8 s fast. All agree on the right date. Servers 1 and 2 are cut off for 3 s. 15 s after their return, the other three still lead them by 0.66 s. A player logs in with a token from one of the three, and its later token from server 1 or 2 is refused.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, which has the same clocks and no cut.

## The promise

"Tokens, kicks, eras, facts and the world's time go by one date" (docs/internals/going-back.md; W1, W1e). Only a player's older tokens are refused (docs/reference/api.md; A5).

## Cause

During the cut the three jump to their median, 0.8 s ahead. Afterwards the median is right again, and they slew down to it. `WallClock::slew` (crates/node/src/wall_clock.rs) begins at the worker's own firm date if it has one, so the two that return are at the median at once, and stay there.

## Elsewhere

By reading, the same follows whenever a worker votes once without two slower clocks: at a zone's loss, or if two answers are late at its start.

## Fix

A worker slews from the date that most of those it hears have, if that is over 50 ms later than its own.

The latest date of any peer was rejected: one machine whose time runs fast would drag all of the others along.

## Tests

`two_servers_of_five_take_the_others_date_after_a_cut_in_which_that_rose`, among the node's. It failed first, and also checks that the slew ends.

## Cost

None.
