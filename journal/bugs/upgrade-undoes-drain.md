# `upgrade-undoes-drain`

Open. The patch that upgrades from `9f52cbd2` makes drained servers take shards again.

A tester, a model, found it with real processes. It takes no fault.

## How it shows

One of four old servers is drained. Seconds after the upgrade it holds 4 to 12 of 16 shards. The page of [`patch-undoes-drain`](patch-undoes-drain.md) admits this, but the changelog says that `patch` "keeps drains", and its steps for the upgrade give no warning.

Runs that showed it: 3 of 3. From this release, 0 of 1.

## The promise

A drained server takes no shard until it restarts (docs/restarting.md, O9), and stays drained through a patch (docs/patching.md).

## Cause

Only the old process can pass a drain on, and one of `9f52cbd2` does not. `patch` (server/src/cli/patch/stages.rs) does not look.

## Elsewhere

The new `drain` fails against an old server that it has emptied: "the server itself has not said that it is empty". That was run once.

## Proposed cure

Have `patch` note which servers are `draining`, and drain them again before it opens the world. Or have it refuse while an old server is.

## Test

[Its script](../../testing/reproductions/upgrades/upgrade-undoes-drain.py) is expected to fail.
