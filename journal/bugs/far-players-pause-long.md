# `far-players-pause-long`: at a round trip near 2 s, a crash pauses a player for 5 s

Open. No fix has been tried. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** broken promise, a small one. **It takes** one crash, and a round trip of 1.6 to 1.9 s. It shows only in some runs, and with `04a29ea8` too.
- **Promise:** T3.
- **Runs:** at 1.9 s, 3 to 7 of 24 players had no input applied for 5.0 to 5.2 s, in 2 of 4 runs. The other two had 2.6 and 3.3 s, and a fifth could not tell. The control (1.3 s) had 1.7 s, in 2 of 2. In another trial, both of two kills cost such players 5.1 s and about 630 inputs, and those at 1.6 s up to 2.8 s.
- **Cause, by reading and not traced:** `LOGIN_AFTER` is 1 s whatever the round trip (`crates/client/src/connection.rs:267`). A probe cannot be answered by then, so the client begins a login, which takes two more round trips.
- **Cure to try:** add the measured round trip to that wait.

## Test

[Its script](../../testing/reproductions/far-players-pause-long.py), which is expected to fail.
