# `just-left`: two crashes cost an offline player its last moves

Mended. A player who leaves is written at once, and nothing calls it offline until the store has it.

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

Nothing can save a player who leaves while the store is away from the loss of all its replicas: there is no other place to put it. It stays online until the store is back, and is told of a loss as any online player is.

## Tests

In the node's `offline.rs`, the first four. They replace two that were expected to fail, whose set-up required a read to say "offline" before the store had the player, which is the bug.

## Cost

- A player who says goodbye is written twice, and stays `online` for about 1.2 s. While the store takes no writes, everyone in memory is `online`, even one who is there only for a command. The feed shows who is playing.
- A resting player leaves memory with its write, and not 2 s after it was last heard. So a quick return reads the store more often.
- A read just after a change to an offline player waits for a write.
