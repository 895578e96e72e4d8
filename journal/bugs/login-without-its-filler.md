# `login-without-its-filler`: a new client's first state had an old world

Mended. It broke W1 for one state. Nothing was lost.

## How it showed

In `puck-lab sim --seeds 8831365`, a player logged in just as its shard was being handed over. Its first state's world time was 116 ticks behind.

## Cause

A leader logged a login, and then the filler that brings the state's time and facts up to date. Followers take the log by datagrams, so the next leader's may end after any entry.
This one had the login and lacked the filler. It took the client's next request for a repeat, and sent the state as the player had left it.

## Fix

The filler now comes first. A log that ends between the two has an offline player with one more step, whose client logs in again and gets another.
A step is an arrival if its session is not yet playing, so the flag that said so is gone. The filler no longer comes out of the head start, but out of the time away.

The new leader could have made the filler for a client that reports no state. That would have been a second rule, and would have missed a client that resumes with an old state.

## Test

`a_log_that_is_cut_within_a_login_shows_nobody_an_old_world`.
