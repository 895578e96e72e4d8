# A client with another extrapolation confirmed states that the server never had

Mended. All step codes come with a digest, and a client whose result fails it asks for deltas from then on.

## How it showed

A Skyreach client with one word of `extrapolate` changed had the server's fingerprint. Of its 501 confirmed states, 500 were never saved. With a round trip of 50 ms it also threw its prediction away 14 times in 3 s.

## Cause

The fingerprint samples the function, so two functions can share one. Step codes had no digest when the client was up to date, and a digest that failed cost the whole prediction.

## Fix

`payload` in `serve/reply.rs` adds the digest to any step codes. `Prediction::reconcile` puts the confirmed state back if they fail it, and the client then names no extrapolation. The fingerprint is unchanged: it is only a hint.

## Tests

The node's tests in `extrapolations.rs`, with no delay, with 50 ms, and with a client that sends so seldom that it is never behind. Only the last needs the new digest.

## Cost

A reply on loopback grows from 28.5 to 33.3 bytes, and the load generator needs 7% more instructions.
