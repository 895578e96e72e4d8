# `refused-request-accepts-loss`: a request that got 400 gave up confirmed facts

Mended. A tester, a model, found it by reading, and then showed it on real servers. After `POST /v1/facts` with `accept_loss` and bad `hex` had got 400, a lost fact gave 404 and no longer 503.

## The cause

The acceptance was a job of its own, which ran before the request was parsed or judged. It also ran after its caller had timed out, and while the world was closed.

## The fix

It is now a flag on the change, and is written in the same transaction as the edits. So it passes every check that they do, and a 400, 409 or 412 accepts nothing.
A server that doubts nothing writes no acceptance. As with any change, a 503 or a timeout may still have taken effect.

## Test

`a_request_that_is_refused_accepts_no_loss`, in Puck's `world`.
