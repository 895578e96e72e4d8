# `cut-off-server-bars-patch`

Mended. While one server was cut off from the cluster but still answered the operator, `patch` failed.

A tester, a model, found it with real processes. It takes one cut.

## How it showed

The cut-off server's shards have long moved, and the others serve every player. The dry run still gives up.

Runs that showed it: 2 of 2, and 0 of 1 with `--control`, where that server is dead. The project's own schedule fails in the same way, so it does not test a return across a patch at all: `check.py --schedule patch-missed --seed 9011` (1 of 1, and 2 of 2 under the tester's recorder).

## The promise

"A server is down. The patch goes on without it" (docs/operate/patching.md), and P1 as `patch-missed` judges it.

## Cause

`run` (crates/server/src/cli/patch/dry_run.rs) wants a whole `local` frame from every server that answers over HTTP. By reading, the cut-off one goes by its old map, and calls its former shards missing. `9f52cbd2` has the same check, and was not run.

## Elsewhere

Nothing else was looked at.

## Fix

The dry run asks only the servers that lead shards by the coordinator's map. The other checks begin with those too, and a server that lacks the coordinator and leads no shard rehearses nothing.

## Tests

[Its script](../../testing/reproductions/cut-off-server-bars-patch.py), which needs network namespaces.

## Cost

None.
