# `token-after-kick`: a token from after a kick's answer was barred

Mended. A tester, a model, found it with real processes.

## How it showed

One server was 300 ms ahead. After a kick of its players, the tokens that another server issued were refused for good.

## Cause

The bar lies a second ahead of the leader's date, and the answer waited for one second. Only a clock that was not behind the leader's had passed the bar by then.

## Fix

All servers date tokens and bars by [the agreed date](../decisions/agreed-date.md). A backend that makes tokens itself may be a second behind, so a kick or a deletion answers after two seconds.

## Test

`a_token_from_after_a_kicks_answer_is_good_even_by_a_slow_clock`, which failed first.

## Cost

The answer takes a second longer. The kick still acts at once.
