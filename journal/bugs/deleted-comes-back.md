# `deleted-comes-back`

Mended. A repeated command brought a deleted player back, if 4,096 had been pending.

## How it showed

A tester, a model, found it. The repeat of the first command got a second receipt, and the player could be read again.

## Cause

The deletion's own key was the 4,097th, and pushed the oldest out.

## Fix

A deletion forgets no key. The list has room for all that [can be young or pending](server-repeats-batch.md), and for 64 deletions beyond that.

## Elsewhere

The keys that were applied before the deletion stay too.

## Tests

`a_deletion_forgets_no_key`, in `crates/node/tests/behaviour/bursts.rs`.

## Cost

A tombstone keeps every key that its player had.
