# `shared-client-stays-cut-off`

Mended. A Rust backend whose readers of events shared one `AdminClient` never left a server that reached only some leaders.

A tester, a model, found it with real processes, and a backend of a dozen lines on the unchanged library. It takes one ordinary fault: a server cannot reach another's HTTP port.

## How it shows

Four threads each read one `part` with a clone of one client, which knows all four servers. The first server is cut from the fourth's HTTP port. 25 s later 365 to 532 events wait, the oldest since the cut, though any other server would give them.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, in which each thread has a client of its own.

## The promise

W2. "If that lasts for 3 s, ask another server, as `AdminClient` does", and "give each its own `part`" (docs/build/world.md). "Clones share their connections."

## Cause

Clones share `lacks_shards_since` (crates/server/src/admin_client.rs), and `has_long_lacked_shards` (admin_client/world.rs) clears it at any answer that lacks nothing. A reader whose part has none of the missing shards gets such an answer each second, so the 3 s never pass.

## Elsewhere

By reading, `one_for_each_server` and `with_servers` share that field too. And every call that succeeds writes its server back to `preferred`. So another thread's wait for events undoes the move after a batch of commands with a 503, unless that batch is sent again at once.

## Fix

The 3 s are counted for each part, and by each client that chooses its own server. A call that succeeds no longer undoes the move that a clone has made meanwhile.

## Test

`a_reader_leaves_a_server_that_lacks_its_shards_though_another_reader_lacks_none`, in `crates/server/tests/admin_client.rs`.
