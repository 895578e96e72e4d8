# `restore-stops-at-bad-row`

Mended. One unreadable row ended every restore half way.

## How it showed

A tester, a model, found it. With one bit flipped in PostgreSQL, `restore` ended with 409 each time, and left up to half of the players unrestored.

## Cause

The import of that player failed, and one failure was the answer to its whole batch.

## Fix

An import answers for each player. An import or a deletion replaces an unreadable row whose tick shows that it is from an earlier era. If even the tick is lost, the restore names the player and goes on. See [damaged rows](../decisions/damaged-rows.md).

## Elsewhere

`/v1/read` and `/v1/command-outcomes` still fail as a whole, with a 409 that names the player. Their answers have no place for such a player, and to leave it out would say that it had never played. The backend can ask again without it.

## Tests

`a_restore_or_a_later_deletion_replaces_a_row_that_cannot_be_read`, in `crates/node/tests/behaviour/damage.rs`.

## Cost

What only the unreadable row held is gone with it: its pending commands, which `/v1/command-outcomes` then calls lost, and its bar on tokens.
