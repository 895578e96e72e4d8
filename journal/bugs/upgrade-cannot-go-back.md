# `upgrade-cannot-go-back`

Open. Nothing refuses a patch back to `9f52cbd2` after the world has opened. Its servers cannot read the replicas, and most shards stall. CI lacks that release, so it does not run this script.

A tester, a model, found it with real processes. It takes an upgrade from `9f52cbd2` by `patch`, a few seconds of play, and the old build's `patch`.

## How it shows

The old servers set their replicas aside as unreadable, and 12 or 13 of 16 shards stalled, in 4 runs of 4. Neither patching forward nor `resume` helped. Going back from `--keep-closed` works. The script needs the old programs in `$OLD`.

## The promise

"If you did not raise `VERSION`, the old build will do as it is" (docs/patching.md).

## Cause

The replicas' format has changed, and nothing checks that a staged release can read it. Which field matters was not traced.

## Proposed cure

Let a server list only those staged releases that say that they read its format. The old `patch` then refuses by itself.

## Test

[Its script](../../testing/reproductions/migrations/upgrade-cannot-go-back.py) is expected to fail.
