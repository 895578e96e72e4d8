# After a rotation of secrets or of addresses, a client hung for good

Mended. A player asks for a fresh token once the last has brought no state for 10 s, and goes on trying meanwhile.

## How it showed

A player who had logged in before the tokens' secret was rotated, and whose link later dropped, stayed at `BadToken` with `needs_token` false. One whose servers had all moved while it slept searched for ever.

## Cause

Only a sealed `Expired` or `Superseded` set `needs_token`. A server that lacks the old secret cannot seal one, and an old address says nothing.

## Fix

`Player::needs_token` also holds after 10 s with no state and no refusal but `BadToken`. So a client that is told `Full` asks for nothing, until those servers fall silent too. The C header and the bindings say so.

## Tests

`sdk/player/tests/tokens.rs`.

## Cost

In an outage, each client asks its backend for a token every 10 s. `needs_token` no longer means that the client has stopped trying.
