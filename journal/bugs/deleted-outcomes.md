# A deleted player's commands were called lost

Mended. Outcomes are read from the tombstone's log.

## How it showed

`/v1/command-outcomes` called all 65 commands of a deleted player `lost`. The guide says to send those again, and the one whose key was forgotten brought the player back.

## Cause

The route read players with `Request::Read`, which leaves tombstones out, and took a missing player for one who had lost everything.

## Fix

`Request::Commands` reads a player's log, whether or not it is deleted.

## Tests

With real processes, `the_commands_of_a_deleted_player_count_as_applied`. The model in `crates/node/src/commands/model.rs` checks that starting anew changes no command's fate.

## Cost

One more kind of request between servers.

## The attack

By reading, a tombstone, a player who could not be spawned and one who never played each get a true answer. A deletion that a takeover cut short [left its tokens unbarred](replaced-or-kicked-untold.md#the-attack), which is mended.
