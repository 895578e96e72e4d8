# `clock-step-undoes-kick`: one clock that stepped back let kicked and expired tokens in

Mended. A tester, a model, found it with real processes.

## How it showed

The clock of one server of three was stepped back by 10 s. A kicked token and an expired one both logged in there, and the kick was then gone for good.

## Cause

A worker took a step of its clock at once, and was outvoted only at the next round of gossip. Meanwhile the kick's bar seemed to lie in the future, and so was ignored. The login then overwrote it.

## Fix

Only [a vote](../decisions/agreed-date.md) moves the date. A kick's bar has a field of its own, which a login compares by no clock, and never writes. The gate, carriers, views and commands that expire go by the same date.
A row from an earlier build has its bar in the old field, where only a wrong majority of clocks can void it.

## Tests

`a_clock_that_steps_back_admits_no_kicked_or_expired_token_even_for_a_moment` and `a_bar_that_most_clocks_set_too_far_ahead_stands_until_the_next_kick`. Both failed first.

## Cost

Eight bytes in a session, and six in the row of a player who has been kicked.
