# `kick-of-unspawned`

Mended. A confirmed kick or deletion barred nothing, if the game could not spawn the player.

## How it showed

A tester, a model, found it. `spawn` crashed for a new player. A kick got 204, and after the release the old token logged in.

## Cause

Requests for such a player took a path of their own, which stored no bar. It answered a kick with a failure, which the API never looked at.

## Fix

That path is gone, as [`read-runs-spawn`](read-runs-spawn.md) tells, so a kick bars a tombstone. `Hub::ask` now gives a `Result` for each request, and one exhaustive match turns a failure into a status.

## Elsewhere

A release and the giving up of steps dropped their responses in the same way, and now fail with them.

## Tests

`a_kick_or_a_deletion_bars_the_tokens_of_a_player_who_could_not_be_spawned`, in `crates/node/tests/behaviour/unspawned.rs`.

## Cost

None.
