# `old-backend-cannot-read`

Mended, by retiring it: an upgrade now starts from the release before, so no later release meets the programs of `9f52cbd2`. It stays in `5205a21d`.

After the upgrade, a backend that was built with the `AdminClient` of `9f52cbd2` cannot read some players. It says "cannot reach the cluster", and one such player fails a whole `players` call.

A tester, a model, found it with real processes. It takes plain use: a command for an offline player, and a restart of the whole cluster.

## How it shows

An offline player is sent a command, and all servers are stopped and started. `AdminClient::player` and `players` then fail on it with "unknown field `crossings`", also after the command has been applied.

That showed in 2 runs of 2, and not in one without the restart.

## The promise

A program that follows the guides of `9f52cbd2` should keep working, its clients included.

## Cause

`api::Commands` (crates/server/src/api/commands.rs) has `deny_unknown_fields`, also where it is an answer. Reads now have `crossings` and `erased`. A failure to decode counts as `Unreachable`.

## Elsewhere

`erased` does the same, for a player who has started anew after a deletion. By reading, so does `status`, while a server is `slow_disk` or `still_closed`, or a shard is `one_zone`. The old `release` calls `status` first. Today's client is as strict, so the next new field will do the same.

## Proposed cure

Leave `crossings` and `erased` out of a read unless it asks for them, as today's `AdminClient` would. An export must keep both. Let the client ignore unknown fields of answers, except for a backup, and unknown conditions. None of this has been tried.

## Retired

Its test, which was expected to fail, is deleted with the code that talked to that release. The changelog of that upgrade has the step: rebuild the backend first.

The cause remains: `AdminClient` refuses a field of a player that it does not know. A release that adds one to a read will bring this back.
