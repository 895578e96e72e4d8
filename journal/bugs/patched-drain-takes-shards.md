# `patched-drain-takes-shards`

Mended. After a patch, a drained server took shards again when another crashed.

A tester, a model, found it with real processes. It takes a drain, a patch and one crash in a small cluster.

## How it showed

Of three servers, `drain 3` says "It can be stopped". After a patch it is `draining`, but no longer `is_drained`. Server 2 crashes, and server 3 becomes the only follower of all 16 shards. That is [`drained-takes-shards`](drained-takes-shards.md) again.

Runs that showed it: 3 of 3. Without the patch, 0 of 2.

## The promise

A drained server takes no shard until it restarts (docs/operate/restarting.md, O9), and stays drained through a patch (docs/operate/patching.md).

## Cause

`join` (server/src/serve/mod.rs) answers `inherits_drain` with `Hub::drain`, which sends only `Control::Drain`. Only the HTTP route sends `Control::DrainForGood`.

## Fix

The HTTP route and a process that inherits a drain both call `Hub::drain_for_good`.

## Elsewhere

Every fresh start inherits a drain in that one place. A drain for SIGTERM is still passed on too, since that server is about to be ended.

## Tests

`a_drain_outlasts_a_patch`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
