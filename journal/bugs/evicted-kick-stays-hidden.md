# `evicted-kick-stays-hidden`

Open. A client that missed its kick, and whose token has expired, is told only of the expiry once the player has left the servers' memory. So is one that missed its quarantine.

A reader, a model, pointed it out. It takes an expired token, and a link that is down for some seconds after a kick.

## How it shows

It is what [`kick-hidden-by-expiry`](kick-hidden-by-expiry.md) leaves. The client goes on asking for a token.

## The promise

A client that missed the notice of a kick is dismissed at its next Join (docs/protocol.md).

## Cause

Only the store then knows of the kick, and an expired token must cause no read of the store.

## Proposed cure

None has been proposed.

## Test

[Its script](../../testing/reproductions/clients/evicted-kick-stays-hidden.py) is expected to fail.
