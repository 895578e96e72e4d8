# `killed-at-first-start`

Open. If it is killed during its first start, `surefoot store` never starts again.

A tester, a model, found it with real processes. It takes a kill of `surefoot store` during its first start.

## How it shows

After a kill at its first or second write or its first sync, every start fails with `Not a redb database: magic number mismatch`. No player is in the file yet, but nothing tells the operator that it may be deleted.

Runs that showed it: 4 of 4, and 0 of 3 with the same kills in a second start.

## The promise

"it may be stopped or killed at any time" (`docs/store.md`).

## Cause

`File::open` in `store/src/embedded/file.rs` creates the file under its final name, and redb sizes it before it writes its header.

## Elsewhere

SIGTERM ends it just as abruptly, so Ctrl-C in a first `surefoot up` could do the same.

## Proposed cure

Create the file under another name, and rename it after its first commit.

## Test

[Its script](../../testing/reproductions/store/killed-at-first-start.py) is expected to fail.
