# `link-limit-stays`: after two short queues, logins stayed closed for good

Mended. A fleet that is not calm delays the end of a link's limit, and no longer prevents it. The tester's script was right in one run with the fix.

A tester, a model, found it with real processes. One server of three shared its core. 40 s after the links were whole, servers that were 15% busy admitted 19 players each. That breaks T5.

## Cause

A limit was forgotten only while over two thirds of the other workers were calm, and a worker on a shared core never is.

## Fix

In such a fleet the limit ends once the worker's own link has been clear for 12 s, in place of 4 (`node/src/health/link_limit.rs`). A first try counted the whole clear time as soon as the fleet was calm, and let a crowd make the first players late in the simulator.
To ask that no other worker is short of network would let one bad link hold every limit.

## Test

`a_fleet_that_is_never_calm_only_delays_the_end_of_a_limit`.

## Cost

A link that is clear only because the others send less is tried again, and may fill once more.
