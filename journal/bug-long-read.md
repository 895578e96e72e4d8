# `long-read`: a read that needs over 10 s on the link to the store fails

Open. It gets a 503, however often it is repeated.

## How it shows

One request reads 200 offline players with 4,096 pending commands each, which are 26 MB, over a link of 12 Mbit/s. A read of three of them succeeds.

## Cause

A request is given 10 s in all, whether or not its players are still coming in: see [`large-page`](bug-large-page.md#the-attack).

The next thing to try is to count those 10 s from the last player that came.

## Tests

`a_read_that_keeps_the_link_to_the_store_busy_for_over_ten_seconds_is_answered`, in `testing/end-to-end/server/known_issues.rs`, is expected to fail.
