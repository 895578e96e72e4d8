# `far-link-drops-inputs`

Open. At a round trip of 500 ms or more, inputs are dropped after a login. At 2 s, that goes on.

A tester, a model, found it with real processes. It takes plain use on a long link.

## How it shows

At a round trip of 600 ms, as by satellite, 10 to 16 inputs are dropped just after the login, and the player is corrected. That begins at about 500 ms. At 1.5 s, 700 to 900 are dropped, in about the first 15 s, with hundreds of corrections. At 2 s the drops went on for a whole run of 60 s. At 600 ms, a hitch of 1 s also cost about 220 ticks and over 100 corrections, where 500 ms cost 105 ticks and one or two.

Runs that showed it: 3 of 3, and 0 of 3 at 200 and 400 ms.

## The promise

T2: "On a clean link ... none is dropped" (`docs/promises.md`). No page limits the round trip.

## Cause

There seem to be two, both by reading. `Pace::restart` in `crates/client/src/pace.rs` leaves ticks unplayed only if the credit alone is over 22. At a prompt login it is 15, so the client makes inputs for ticks that fillers will have taken before they arrive. And a short Input has only 8 bits of the confirmed tick, which `Header::expand` in `crates/wire/src/input.rs` gets wrong beyond 128 ticks. `Connection::poll_transmit` sends short headers all the same, and the servers count them as `out_of_context`.

## Proposed cure

Decide what is unplayed by the credit and the round trip together. Send a long header while more than about 100 inputs are unconfirmed.

## Test

[Its script](../../testing/reproductions/clients/far-link-drops-inputs.py) is expected to fail.
