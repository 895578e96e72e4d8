# `false-witnesses`: two lying accounts stall a shard that recovers from its disks

Open. With `saved = "disk"`, two clients that name a tick which they were never confirmed can make the latest disks seem old.

## How it showed

A shard's leader and a follower crash, so the takeover rests on disks. Two accounts, which one person may hold, are most of the shard's waiting clients, and probe with a later tick than the disks have.
The shard stalls, and its log advises `accept-loss`. That loses nothing, but every player is told of a loss.

## Cause

The fix of [`two-old-disks`](bug-two-old-disks.md) believes most of the waiting clients, if they are at least two. Nothing proves a client's word, since it has every key that its states were sealed with.

## Attempts

Two honest clients before old disks send the same packets as two cheats before the latest. So each rule that ignores these cheats also rolls some honest players back, and a stall is the lesser harm.

| Rule | Why not |
| --- | --- |
| Ask for three witnesses | Tried. This bug's test passed, and two of the node's `disks` failed, because the shard went on from old copies. A third account would also defeat it |
| Count addresses, not accounts | Not tried. Honest players share addresses, and a cheat can have two |
| Forget a client's word after a while | Not tried. Cheats can repeat theirs, and honest players who gave up waiting would be rolled back |

A real fix is a MAC in each state that only servers can make, which the client returns in its probes. That changes every reply and every client, and was not built.

## Tests

The node's `known_issues::two_cheats_cannot_stall_a_shard_whose_disks_are_the_latest` is expected to fail.
