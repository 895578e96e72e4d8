# `upgrade-cannot-go-back`

Mended. Nothing refused a patch back to `9f52cbd2` after the world had opened. Its servers could not read the replicas, and most shards stalled.

A tester, a model, found it with real processes. It takes an upgrade from `9f52cbd2` by `patch`, a few seconds of play, and the old build's `patch`.

## How it showed

The old servers set their replicas aside as unreadable, and 12 or 13 of 16 shards stalled, in 4 runs of 4. Neither patching forward nor `resume` helped. Going back from `--keep-closed` works.

## The promise

"If you did not raise `VERSION`, the old build will do as it is" (docs/operate/patching.md).

## Cause

The replicas' format has changed, and nothing checks that a staged release can read it. Which field matters was not traced.

## Fix

`stage` writes the number of its format into the release. A server lists one that lacks it only as the way back from a patch that has not opened, so the old `patch` refuses by itself. Its words are that the release "is not staged".

With `--unstaged` it closes the world all the same. The servers see that an earlier release wrote the record, and never settle, so it opens the world again after `--wait-s`.

Writing only what the old build reads was no option: kicks' bars and the marks of releases have no place in its format.

## Tests

`has_no_way_back_once_it_has_opened`, in `sdk/host/tests/tally/upgrades.rs`, with later releases. With the programs of `9f52cbd2`, the tester's script was refused as described, and going back from `--keep-closed` worked.

## Cost

Once the world has opened, there is no way back to `9f52cbd2` but a backup.
