# `unrecorded-write`: an old copy of the store is believed if nobody remembers what it lacks

Open. A lost write goes unnoticed if the coordinator never recorded it, and every replica of its shard is lost too.

## How it shows

An offline player's second command is stored while the coordinator is away. Every disk is lost, and the store goes back to a dump from before that write. After `accept-loss`, the player is served with one command.

## Cause

Nothing that is left differs from a history without that write: see [`forgotten-write`](bug-forgotten-write.md#what-is-left).

## Tests

The node's `known_issues::a_lost_write_is_noticed_though_neither_a_replica_nor_the_coordinator_remembers_it` is expected to fail.
