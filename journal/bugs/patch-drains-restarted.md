# `patch-drains-restarted`

Mended. If a server was being restarted as `patch` closed the world, `patch` drained its new process, which nobody had asked for. No release had this bug.

A tester, a model, found it with real processes, in 2 runs of 2. It came with the fix of [`upgrade-undoes-drain`](upgrade-undoes-drain.md).

## Cause

`plan_drains` (crates/server/src/cli/patch/stages.rs) noted every server that was draining and not yet empty. So is one that hands its shards over at SIGTERM.

## Fix

It notes only servers of `9f52cbd2`. Later ones pass their drain on by themselves, and a restart ends it.

## Elsewhere

An old server does not say why it is draining. So if one is stopping just as the upgrade closes the world, its next process is still drained. `patch` says so, and a restart ends that.

## Tests

`a_patch_does_not_drain_a_server_that_has_restarted_meanwhile`, in `sdk/host/tests/tally/patches.rs`.

## Cost

None.
