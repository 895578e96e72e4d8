# `rewinds-return-to-the-dead`

Mended. While a view server's machine was dead or frozen, each ordinary 503 sent a Rust backend back to it for 1.5 s, and true shots missed. The mend of [`backend-stays-cut-off`](backend-stays-cut-off.md) had brought that in.

A tester, a model, found it with real processes. It takes one ordinary fault, and a rewind to a moment "under about 60 ms ago", which any player can ask for.

## How it shows

The template's unchanged `puck-backend` knows four view servers. Two have been frozen for 5 s, and the others have their tiles. One player shoots another every 0.6 s. A third fires at nothing every 4 s, and names the present moment. Of the first player's 42 shots, 8 get 410 and never hit.

Runs that showed it: 3 of 3. None with `--control`, in which no rewind gets 503, and none with the programs of `9f52cbd2`.

## The promise

W3, and docs/build/rewind.md: `ViewClient::rewind` "sends a batch to whichever view server answers". When one dies, "shots cannot be judged for about a second". Here that recurs for as long as it is dead. Z1, if the dead ones are a zone's.

## Cause

`ViewClient::rewind` (crates/server/src/admin_client/views.rs) calls `leave_server` if any answer of a batch is 503. That is the usual answer for a time that has not been read yet, or during any failover, and the guide says to ask again in 50 ms. The next call begins at the next address, whether or not that has just been found dead, and waits `PATIENCE` for each dead one. The history is 2.5 s long.

## Elsewhere

By reading, `AdminClient::commands` does the same after a batch with one 503, as for an offline player while the store is away. That costs 1 s for each dead server that it steps over, and `events` pays the same every 3 s while any shard is stalled. Callers that share a client all begin at the dead one meanwhile.

## Fix

A client turns to another server only once that has answered a health check. `ViewClient` makes that check on a thread, so no rewind waits for it. To remember dead addresses for a while was not built, since each lapse would cost the same shots again.

`commands` and `events` still make the check before they return, at a second for each dead server, since their next call should not go to the same one. Their clones no longer wait with them.

## Test

`after_a_503_rewinds_turn_to_another_view_server_and_never_wait_for_a_dead_one`, in `crates/server/tests/admin_client.rs`.
