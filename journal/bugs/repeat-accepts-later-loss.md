# `repeat-accepts-later-loss`: a repeated acceptance gives up a later loss of facts

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

`{"accept_loss": true}` was answered. Later the store lost a confirmed change. The request came again with its key, and gave that change up, in 4 runs of 4.

## Cause

The keeper accepted the loss if any verdict was `Ok`, and a repeat's is.

## Fix

Only a new request accepts a loss. A repeat gets 503 while the facts are in doubt.

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `repeat_an_acceptance`).

## Cost

None.
