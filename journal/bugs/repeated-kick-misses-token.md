# `repeated-kick-misses-token`: a repeated kick leaves a token from stepped clocks good

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

Two clocks of three were stepped forward, and one of those servers issued a token. A kick went to the third, and its connection was lost. The repeat got 204, and the token logged in.

## Cause

The second kick, which mended the bar, ended with its connection. The repeat found its key done.

## Fix

The first kick now sets the right bar, since its leader's date is [confirmed by a round of clocks](../decisions/confirmed-dates.md). A peer whose wall clock is ahead does not bear a date out.

## Tests

`a_kick_bars_a_token_from_servers_whose_clocks_have_just_been_set_forward` passes with no second kick. `a_date_is_confirmed_only_by_later_answers_that_bear_it_out` has the rule.

## Cost

That of [`deletion-misses-token`](deletion-misses-token.md).
