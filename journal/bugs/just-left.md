# `just-left`: two crashes cost an offline player its last moves

Mended as far as it can be, and now listed among the limits. A player who leaves is written at once, and nothing calls it offline until the store has it. One who leaves while the store is away can still lose its visit, if every copy is destroyed, and is told.
Online players are now [written every five minutes](../decisions/store-runs.md#online-players) by default, which bounds that loss by five minutes before the outage began.

## How it showed

One follower missed a player's last moves. The player left, a read called it offline, and the two other servers lost their disks. After `accept-loss` its state was an earlier one. Five seconds later, the same crashes cost nothing.
A player who had left while the store was away stayed exposed for as long, and lost its whole visit with the last replica.

## Cause

`online` meant that a client was connected. A resting session was written only after 2 s, in case its player came straight back, and never while the store was away.

## Fix

A goodbye or a kick puts the player in its shard's next write, which is at most 250 ms away. So does its rest a second later.
A command or a deletion for an offline player is written after a second. When it went at once, it could reach an old copy of the store after `status` had said `behind`, before its own leader had heard that.

`online` is false, in a read or an export, only if the store has confirmed the very state that is shown. A read of a player who lacks only that write hurries it, and waits up to 0.5 s, so a command does not make an offline player seem online.
`/v1/online` counts a visit until its end is stored, and `restore` waits up to 3 s for that count to fall to 0.

## Tests

In the node's `offline.rs`, the first four. They replace two that were expected to fail, whose set-up required a read to say "offline" before the store had the player, which is the bug.

## Cost

- A player who says goodbye is written twice, and stays `online` for about 1.2 s. While the store takes no writes, everyone in memory is `online`, even one who is there only for a command. The feed shows who is playing.
- A resting player leaves memory with its write, and not 2 s after it was last heard. So a quick return reads the store more often.
- A read just after a change to an offline player waits for a write.

## What is left

A player leaves while the store takes no writes, and its replicas are lost before that ends. It loses what it lost before the fix. But no read has called it offline, and it is told at its next login.
The node's `offline::a_player_who_has_left_while_the_store_is_away_is_told_if_every_replica_is_lost` asserts just that.

No cure is whole. Only the store and etcd outlast the loss of every server, players must be able to play while both are away, and nothing can keep a client from going.
So there are only four places for such a player, and none is a cure for a part either:

| Place | Why not |
| --- | --- |
| The shard's replicas | It is there, and on their disks within 50 ms. It is as safe as a player who plays on, and is lost only by an operator's `accept-loss` |
| Other servers | That is one more follower by another name. One more lost disk shows the same bug |
| etcd | It is [promised to stay well under a megabyte](../../docs/operate/etcd.md), and every server holds a copy. That is under 4 KB for each of 256 shards, so a few players of each. Its history would also keep the states of [deleted players](../../docs/reference/api.md#deleting-a-player) |
| Its client | It has gone, and the next may be a new one. Nor could the cluster tell its latest state from an earlier one that it chose to return |

## The attack

**A player whose steps do not replay was counted as online for ever,** since the store never takes it. So `restore`, which can mend that player, refused to start and said to wait. `/v1/online` leaves it out again.
The node's `players_whom_nobody_can_replay_are_not_counted_as_online_for_ever` failed first.

**The page said "Mended",** though for a store that is away only the meaning of `online` had changed. That half is [a known issue again](#what-is-left).

`restore --while-online` spares those whose clients are connected, as it did, and not all who are now called `online`. [The guide](../../docs/operate/backup.md) says so.
After a failover, `/v1/online` also counts those who are in memory only for a command, until they are written. That can only delay a restore.

`wipe` 11436, with half of the goodbyes left unsent, kept every promise with real processes.
The node's test cluster ran 3,000 random histories of logins, goodbyes, commands, kicks, deletions, bursts of reads, a failover, and a store that refused writes or held its answers. Each ended in the loss of every replica.
Nothing panicked, and all 167 players whom a read had called offline kept their states and commands. By reading: a drain, the views, the feed and the status do not go by `online`.

By a second reading, a leader has tried every replay before it serves, so `/v1/online` leaves out nobody who can play. But its 0 no longer says that the store has everybody, which [the guide](../../docs/reference/api.md) now tells. An orderly stop still counts such a player.

## Is a fix left?

No. While the store is away, a player who has left can be only on servers, and this bug is the loss of those that hold it. More copies would raise the number of disks that must be lost, as they would for a player who plays on, but [no place](#what-is-left) outlasts them all.
