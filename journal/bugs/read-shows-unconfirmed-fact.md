# `read-shows-unconfirmed-fact`: a read gives a fact that later goes back

Mended. A tester, a model, found it on real servers at `04a29ea8`.

## How it showed

Disks stalled, so a change got 503. A read gave the new value. All servers crashed, and the store lost that write. A later read gave the old value, and nothing was in doubt.

## Cause

Reads and backups went by the mirror, which has every change in the store.

## Fix

A read is answered once the tip that it has seen is confirmed, and confirms that itself if need be.

## Tests

The story `facts` ends some runs with this fault (`testing/sim/src/keepers/trials.rs`, `read_with_broken_disks`).

## Cost

A read that meets a change waits for it. While the last change cannot be confirmed, reads get 503.
