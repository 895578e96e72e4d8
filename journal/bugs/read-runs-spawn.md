# `read-runs-spawn`

Mended. One read of unknown IDs ended every server, if the game's `spawn` crashed on them.

## How it showed

A tester, a model, found it. A read of 20 IDs that had never played ended four servers in turn, since it followed each shard to its heir.

## Cause

A leader spawned every player whom the store lacked, before it looked at what was asked.

## Fix

Such a player is a tombstone until a login or a new command needs a state. `deletion::enter_afresh` is the only caller of `spawn`, for new and deleted players alike. See [one way in and one way out](../decisions/one-way-through-a-shard.md).

## Elsewhere

Questions about commands, kicks, releases, deletions and imports no longer run `spawn` either. A command or a login for each such ID still costs a server, as any crash of the game's code does.

## Tests

`only_a_login_or_a_command_runs_spawn`, in `crates/node/tests/behaviour/unspawned.rs`.

## Cost

None.
