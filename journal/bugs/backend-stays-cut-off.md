# `backend-stays-cut-off`

Mended. A Rust backend whose server was cut off from the others read no events and sent no batch of commands for as long as the cut lasted, though its other servers were sound. Shards then dropped the events.

A tester, a model, found it with real processes. It takes one ordinary fault: a server, or its zone, is cut off while the backend can still reach it.

## How it shows

The template's unchanged `puck-backend` is given three servers. The first is cut off, and the others take its shards. 300 players then come. After 21 s the door has not opened, and 1,813 events wait. The backend logs nothing.
With one shard and 900 players, that shard had dropped 1,348 events by then, as a gap.

Runs that showed it: 4 of 4, and 1 of 1 with `9f52cbd2`. 0 of 1 with `--control`, which lists the cut server last.

## The promise

Each event "comes until it is acknowledged: through failovers" (docs/build/world.md, W2). A fault that is confined to one zone "loses nothing, needs no operator" (Z1). "Give your client several addresses", and after a 503 "send it again, to another server" (docs/reference/api.md). `AdminClient` "moves on to the next server if one fails".

## Cause

A cut-off server answers `/v1/events` with 200, and every shard in `missing_shards` (crates/server/src/http/events.rs). `AdminClient::try_each_server` (crates/server/src/admin_client.rs) takes any 200 for a success, and keeps that server as `preferred`. A backend that waits for events makes no other call that could move it on.

## Elsewhere

That server also answers `/v1/commands` with 200, and 503 for each command (seen). So a backend that sends those again, as the guide says, asks the same server each time. By reading, the same holds for a server that reaches only some leaders, for `ViewClient::rewind` if its view server cannot reach another, and for a feed, which never falls silent. No guide tells a backend in another language to turn elsewhere at `missing_shards`.

## Fix

A server that is cut off, and has heard from no shard, answers `/v1/events` with 503. That mends backends in any language, and those of `9f52cbd2`.

For a server that reaches only some leaders, `AdminClient` moves on once shards have been missing for 3 s. It also moves on after a batch of commands or rewinds with a 503.
To move on at the first missing shard was not built: in every failover, it could send the reader to the dead machine for 5 s. For the same reason a call of a second at most finds the next live server.

A feed has no answer to refuse. The guide tells its subscriber to go elsewhere after 3 s of missing shards.

## Test

`a_server_that_is_cut_off_refuses_a_reader_of_events`, and the tests of `crates/server/tests/admin_client.rs`.
