# Each change of leader put off the saves of online players

Mended. A new leader saves its online players at once if `node.store_online_every_ms` is set, and nothing else restarts that time.

## How it showed

With 15 s set, the store trailed by 15.0 s in peace, and by 46 s in one rolling restart of four servers. A shard that moved more often than the interval was never written.

## Cause

The time of a player's last save is the leader's own, and a new leader took it to be now.

## Fix

A player whom a leader inherits has no such time, and is due at once.

We read the code for other ways to put a save off, and found two. A player who had left waited 2 s to be evicted, and that also began again with each leader: now the interval holds for resting players too.
And a new start after a deletion, or an import, reset the time, which now lasts for as long as the player is in memory.

## Tests

`online_players_are_saved_as_often_as_promised_though_their_shard_changes_hands` fails without the fix: the store trails by 14 s, with 10 s set.
`online_players_are_saved_as_often_as_promised_though_they_log_in_again_and_again` guards what held already. The two ways that we found by reading have no test of their own.

With real processes on PostgreSQL, a rolling restart kept the store within 18 s, with 15 s set.

## Cost

With that setting on, each move of a shard writes all of its players. Without it, nothing changes.

## What is left

The bound needs a store that takes writes. It does not hold while the store is away, or [behind](later-copy.md).

## The attack

With real processes on PostgreSQL and 5 s set, each of four servers was restarted twice, one every 4 s or so. The store trailed by 5.35 s at most with crashes, and by 5.14 s with orderly stops. Nothing was found.
