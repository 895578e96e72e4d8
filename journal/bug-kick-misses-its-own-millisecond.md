# `kick-misses-its-own-millisecond`

Mended. A token that was issued in the millisecond before a kick outlasted it.

## How it showed

The check of the promises found tokens that logged in seconds after a kick had been confirmed, in 5 of its first 17 runs after [the bar became a date](bug-spare-token-beats-ban.md). Each had been issued less than 1 ms before the kick was sent.

## Cause

Dates are whole milliseconds, and a token of the bar's own millisecond passes. The leader also took its date from the start of its pass, which can be before the request came.

## Fix

A worker reads the clock for each request. The API waits 3 ms before it sends a kick or a deletion, and again before it answers. So the bar lies after every earlier token and before every later one, as far as the servers' clocks agree.

## Tests

`a_kick_or_a_deletion_bars_a_token_of_a_moment_before_and_not_one_of_a_moment_after`, with real servers.

## Cost

A kick or a deletion takes about 8 ms longer, and each request costs a worker one reading of the clock.
