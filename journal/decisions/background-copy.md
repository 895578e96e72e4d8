# Copying offline players in the background

This design ended with `34221ac`. [One shared store](shared-store.md) replaced it, and says why.

## The problem

A new follower used to count only once it had a snapshot *and* the shard's whole cold store, which holds its offline players. A persistent world has
about twenty accounts for each player online. So the time until a shard could survive another crash grew with the size of the world, and a takeover
that needed a new follower kept its online players waiting for people who were not even there.

## Options

These were weighed by argument. Only the last was built.

| Option | Why not |
| --- | --- |
| One flag for each replica: complete or not | A follower that falls behind gets a snapshot, and would lose its flag. If the leader lacks the old players and this follower only the latest, the two have everybody between them, but no flag could show it. |
| A gap in the log's offsets, trusted up to the commit point | Offsets from different epochs can be compared only below what is known to be committed. A restarted server knows that only as of its checkpoint, so it would stall needlessly. |
| Fetch a missing player from a peer when it logs in | A second way to read, for a case that the order of succession makes rare. |
| **A gap between two positions of the log** | Chosen. |

## The choice

Each replica keeps three positions (epoch and offset) in its checkpoint: its last eviction, and the two ends of the stretch of evictions that its cold
store may lack. A snapshot opens the gap, from where the old replica was complete up to the sender's last eviction. If nobody was evicted in between,
there is no gap and nothing is copied. The replica then asks for the cold store page by page, from any replica that is complete up to the end of its gap.

Why is comparing two positions enough? Only a leader evicts, and it begins with a log that is wholly committed. So an earlier eviction is either in
that log, or in a log that can never win a takeover again.

- **The recovery quorum is unchanged.** It proves the log. The gap travels with the log, so whoever wins knows what it lacks.
- **A leader with a gap reads nothing from its cold store.** Logins, reads and exports of players who are not in memory wait.
- **It evicts nobody either.** So the leader that made the last eviction always has everything, and one source is always enough.
- **An old or empty disk** has an old checkpoint or none, and so claims no more than it holds. The checkpoint that closes a gap follows the players to
  the disk, and the replica says that it is complete only once that is synced.
- **A snapshot is finished only when the sender's log is durable up to its last eviction.** Otherwise a power cut could leave the receiver with a
  log in which a player has left memory, and no disk with that player.
- **No complete copy is given up by choice.** An incomplete follower may fill an empty place, but replaces nobody. It comes last in the order of
  succession, and is handed the shard only if the leader cannot serve. A replica outside the set is dropped only when every member is complete.
- **[Lineages](accepting-a-loss.md) still move whole.** Under an accepted loss the cold store goes with the snapshot, as before, because a receiver
  must not set its old copy aside for half of a new one. If the best log has a gap, the candidate first gathers every cold store that it can reach.

The coordinator lists the incomplete members, so that any server's `status` can say `copying`. Safety never depends on that list.

The receiver asks for a page only when its disk has taken the last, so the cold store's thread has no backlog in front of a login. The source sends
through the budget for all copying, and only while no snapshot is on its way.

## What the tests found

- With `--offline-players 1000`, a third of the simulator's faults strike in the middle of a copy.
- Two followers took a claim from each other every 1.3 s, without end, while each pulled a snapshot over a slow link. A candidate said "I am still
  copying" only under an accepted loss. Now it always does.
- The first import of 2,000,000 players, on a machine with a load average above 100, overloaded the cluster. Followers fell behind and got snapshots, an ejected
  leader handed its shards to them, and the import timed out waiting for the copy. Other servers called those shards stalled, because no member was
  complete. Now an ejected leader waits for a complete successor, a source says when a page is only waiting for its turn, and a shard is stalled only when its leader says that nobody answers.
- On a link that lost most datagrams, a copy never ended: after 600 ms of silence both ends threw the half-sent page away. Now they keep it.
- Links drop a datagram that was overtaken, so with only 0.2 ms of jitter the simulator copies about 50 KB a second. A takeover under an accepted loss then
  outlasted the time allowed for reading sessions back, in 6 of 3,000 seeds. That slowness was not mended: runs with jitter were given fewer offline players.

## Results

In the simulator, seeds 0 to 1,999 pass with `--offline-players 1000`; 7,555 of their 21,813 faults struck during a copy. The four planted bugs
(`offline-player-taken-for-new`, `last-complete-copy-dropped`, `incomplete-copy-passed-on` and `cold-store-left-out-of-a-snapshot`) are each found by seed 4.
With `--story beyond --faults isolate,pause,mute` as well, 1 of 1,500 seeds fails: in 568, on links with 20 ms of jitter, a shard lacks its second follower after 10 s.
Whether the copy is to blame was not found out.

`two-kills` was run once on real processes, with six servers, 6,000 sessions offered and 2,000,000 offline players. The machine had 32 cores and a load
average of about 150, so **the run shows safety and says nothing good about time**.

| | |
| --- | --- |
| Offline players | All there: 1,998,597 read back, and the other 1,403 picked to log in. No violation |
| Online players protected again | 2.9 s and 2.3 s after the kills |
| Worst pauses | 1,342 and 1,001 ms. The aim is 500 |
| On time | 4.6%, so T1 and T4 failed. Only 2,102 sessions were admitted, and 42% of inputs left the generator late |
| All copies restored | 245 s after the second kill. No shard's copy ended while the overloaded servers had players |

## What is left

- A follower that missed one eviction copies the whole cold store again. Keeping each player's position of eviction would let the source send only the rest.
- If the leader dies while the only other complete follower has not yet had its last eviction, and a newer follower has, the offline players are
  stalled until the leader's disk returns or the loss is accepted. That takes a slow follower and two crashes.
- With `node.followers = 1` there is one complete copy from a crash until the copy ends, however long that takes.
- The model check knows nothing of cold stores.
