# `thawed-server-hides-loss`: a woken server's tokens hide a loss from its players

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

A server was suspended while a loss was accepted. It woke, and issued tokens that called eight accounts younger than the last loss. They had lost all their moves, and none was told.

## Cause

It trusted its map because its connection to the coordinator still counted as sound.

## Fix

A token vouches for an account only if a quorum has said, since the request came, that it knows of no later era. Those are the answers by which its date is [confirmed by a round of clocks](../decisions/confirmed-dates.md). With too few of them, the server catches up with the coordinator. A server that knows of no loss vouches for nobody, since that can only be wrong.

## Tests

`a_worker_that_has_missed_a_loss_does_not_claim_to_know_all_eras`.

## Cost

None beyond that round.
