# `client-replaces-itself`: a late Welcome ended a client as replaced

Mended. A tester, a model, suspected it by reading. It was then shown on real workers and clients in memory.

## How it showed

A client heard no Welcome for 5 s, so its connection was closed. It answered a new Challenge, and just then one of the old Welcomes arrived. It ended as `Replaced`, with no other device anywhere.

## Cause

The Join with the new cookie made a second connection. It resumed nothing, so it dismissed every earlier login. The client took the first Welcome, found that connection dead, and asked to resume it.

## Fix

A login that resumes nothing ignores a Welcome whose Join left before the last one that was challenged (`Login::is_news`, in crates/client/src/login.rs). Its next Join gets whichever Welcome holds. [The protocol](../../docs/protocol/protocol.md) says so for other clients.

The server could spare a login of the same attempt instead, but every row would have to keep its last attempt. Clients that are not rebuilt still have the bug.

## Test and cost

`a_welcome_that_a_challenge_overtakes_does_not_make_a_client_replace_itself` failed first. A login in which a Challenge overtakes the Welcome takes one more round trip.
