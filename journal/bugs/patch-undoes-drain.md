# `patch-undoes-drain`

Mended. A patch made drained servers take shards again.

A tester, a model, found it with real processes. It takes no fault. A patch comes between a drain and the power switch.

## How it showed

`drain` said "It can be stopped" of two servers of five. After the patch they held 29 to 37 of 40 shards. When they were killed, 9 to 16 shards stalled, which by default takes `accept-loss`.

Runs that showed it: 3 of 3. Control 0 of 3.

## The promise

- `drain` exits with 0 only once the server holds no shard, fails if nobody takes its place in 5 s or any shard is unserved, and the server takes none until it restarts (docs/operate/restarting.md, O9)
- A pod does not start without its zone, and a patch restarts no pod and no systemd service (deploy/README.md)

## Cause

`Hub::draining` is only in memory, and `Staging::start` (server/src/staging.rs) does not pass it on. `patch` does not warn. It is not `drained-takes-shards`, whose cause is `best_follower`.

## Elsewhere

Every `start_afresh`.

## Fix

A drained process says so in the environment of whichever program replaces it, and that starts drained. One function replaces the process, so this covers every fresh start too.

A server of `9f52cbd2` passes nothing on, so `patch` drains it again: [`upgrade-undoes-drain`](upgrade-undoes-drain.md).

## Tests

`a_drain_outlasts_a_patch`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
