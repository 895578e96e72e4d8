# `clocks-revive-request`: after the clocks go back, an expired change undoes a confirmed one

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A change was held past its deadline, and a later one was confirmed. All clocks were set back by 20 s. The first change then got 200.

## Cause

A deadline was compared only with the present date.

## Fix

A worker notes from where the date has fallen (`node/src/time/falls.rs`), and its server refuses a deadline that had passed before. Workers tell each other, so one that starts later knows too.

A late copy has the bytes of a new request, so new ones with such deadlines are refused as well. To bound that, a request is taken to come within five minutes of its deadline. A greater fall then refuses no new request.

## What is left

A copy is still taken if it is over five minutes late and the date has fallen as far, or if all servers have restarted since the fall. No rule can refuse every such copy and take every new request. A request that is held up between two servers during the fall is judged by the date alone.

## Tests

`a_deadline_that_has_passed_stays_past_when_the_clocks_are_set_back`, with real servers, and two tests in `wall_clock/tests.rs`.

## Cost

After a fall of under five minutes, changes with short deadlines get 503 for about as long as the fall. Workers have one more frame, which is sent only then.
