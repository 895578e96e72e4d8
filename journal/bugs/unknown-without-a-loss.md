# `unknown-without-a-loss`

Open. Once a player has had over 4,096 commands pending at restarts or patches, in all, applied ones can be `unknown`.

A tester, a model, found it with real processes. It takes plain use: over its life, a player has had more than 4,096 commands pending at restarts or patches.

## How it shows

A player had 2,100 pending at each of two orderly restarts, and played for over a minute between them. All 7,400 of its commands were in its state, but 704 were `unknown`, with `all_receipts`.

Runs that showed it: 3 of 3, and 0 of 3 with 2,000 each time.

## The promise

Without a restore, `unknown` comes only if "More than 4,096 of the player's commands were pending, just applied, lost or sent again at one time" (`docs/api.md`).

## Cause

`leave_era` in `node/src/commands.rs` adds to `carried`, which never shrinks. When it overflows, `trim` and `dispute` put a whole era in doubt, although no loss has happened.

## Elsewhere

`resent` and `salvaged` add up in the same way.

## Proposed cure

Note an overflow only for eras that a loss or restore has followed.

## Test

[Its script](../../testing/reproductions/store/unknown-without-a-loss.py) is expected to fail.
