# `restart-skips-the-slew`

Mended. After the median of the clocks has fallen by up to a second, as at a leap second, the date follows it over 100 s at most. A server that starts in that time goes by the new median at once. `/v1/time` then depends on who is asked, and its tokens can be refused as superseded by earlier ones.

A tester, a model, found it by reading, and showed it with real processes and libfaketime.

## How it shows

All three clocks are stepped back by 0.9 s. Server 1 is stopped in order 3 s later, and started again. After 8 s more its date is 0.8 s behind the others'. A player logs in with a token from one of those, and then with a later one from server 1, which is refused as superseded.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, which has the step and no restart.

## The promise

"Tokens, kicks, eras, facts and the world's time go by one date" (docs/internals/going-back.md; W1, W1e). Only a player's *older* tokens are refused (docs/reference/api.md; A5).

## Cause

`WallClock::slew` (crates/node/src/wall_clock.rs) slews only from the worker's own firm date. A worker with none clamps its peers' date to the median in `vote`, and takes that whole.

## Elsewhere

By reading, a worker that is frozen does not slew meanwhile, and then differs the other way. The median also falls with no step, when a server with a later clock dies. The effects on players are those of [`even-cluster-has-two-dates`](even-cluster-has-two-dates.md).

## Fix

A worker with no firm date slews from its peers', if one has any.

A worker that is frozen during a slew is still ahead by a hundredth of its freeze, until the slew has ended. One that is cut off is too.

## Tests

`a_server_that_starts_while_the_date_follows_a_fall_has_the_others_date`, among the node's. It failed first.

## Cost

None.
