# One account used up a worker's logins

Mended. The gate remembers every session and attempt that it has answered lately, and none can displace another.

## How it showed

An account tried about 2,000 attempts to find two that erased its own record. By alternating them it was answered 25,001 times in a second, which is a worker's whole limit.

## Cause

Sessions and attempts shared a table of 1,024 places, in which a newcomer replaced whatever was there.

## Fix

A table for each was tried first, but two accounts that shared a place still erased each other. `HandshakeGate::recent` is now a map. Only a request that passes its rate limit enters it, and it is swept every 10 ms, which bounds it to a few thousand entries.

## Tests

`one_account_cannot_shut_the_endpoint_by_picking_its_attempts` and `two_accounts_cannot_shut_the_endpoint_by_taking_turns`.

## Cost

Two lookups and two insertions in a small tree for each request to join. That was not measured.
