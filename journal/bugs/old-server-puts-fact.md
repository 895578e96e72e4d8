# `old-server-puts-fact`

Mended. A server of `9f52cbd2` that had missed the upgrade confirmed a change of facts after the world had opened, and stored it under the old version. Players then knew a value that nobody had put.

A tester, a model, found it with real processes.

## How it showed

Server 4 is unplugged, and the cluster is upgraded to version 2, whose `migrate_fact` multiplies by 1,000. The server reaches the store again before etcd. A put of 7 through it got 200, and players knew 7,000, in 2 runs of 2.

## Cause

Only new servers read the fence that `patch` puts in the log of facts.

## Fix

In a game with facts, `patch` does not close a world of old servers while a member is silent or lacks the coordinator. It goes on if the operator says that those have stopped.

To have the stores refuse an old server's append was not built. It needs another call in both stores, and would have to be undone for the way back.

## Elsewhere

An old server that was cut off just before the world closed [could still do it](old-server-misses-closing.md). By reading, so can one that was retired while it ran. The changelog still says to change no fact until every server runs the new build.

## Tests

`only_an_upgrade_misses_a_server_that_is_silent_or_lacks_the_coordinator`, in `crates/server/src/cli/patch/fleet.rs`. The tester's script needs the programs of `9f52cbd2`, so it is not kept.

## Cost

Such an upgrade with a dead server needs `--absent-are-stopped`.
