# Accepting a loss

The vaults described here ended with `34221ac`. Offline players are now in [one shared store](shared-store.md).

## The problem

An outside client found it, on three servers and 24 players. Kill server 1, and let everybody play again. Kill 2 and 3, start 1 and a new server,
and accept the loss. Half of the players came back as "never played", although server 1 was running with a whole copy. Then start 2 and 3 again.
As shards moved to them, lost players reappeared, and reads gave two states for one tick.

There were three causes.

1. The claimant asked only the shard's last replicas, and waited a fixed 300 ms. Server 1 had left that set when it died.
2. A snapshot replaced a copy's memory, but its offline players were *merged* into whatever vault the receiver had, and the higher tick won.
   That is right within one history, where every saved version of a player extends the earlier ones. An accepted loss makes a second history.
3. A returning server that was not needed was told to delete its copy, which could be the best one in existence.

## Why the checkers missed it

The simulator's operator accepted a loss only once every server was up again, so no better copy could return later. Its players seldom stayed away
long enough to reach the vault. And the checker excused every missing player, for ever, once any loss had been accepted.

## Options

| Option | Why not |
| --- | --- |
| Compare eras in the vault's versions | An offline player keeps the era in which it was parked, so the old vault's version still looks newer. It says nothing of players that should not exist. |
| Rewrite every offline player into the new era | It mends the rival states, but lost players still come back. |
| Empty the receiver's vault when a snapshot begins | The second-best copy is destroyed before the best has arrived. One more crash, and the shard is empty. |
| Name the vault by its era | One era can see several attempts at a takeover, each from another copy. |
| **A vault for each lineage** | Chosen. |

These were weighed by argument. Only the last was built.

## The choice

A *lineage* is one history of a shard. A takeover under an accepted loss begins a new one, numbered with its epoch, which the coordinator gives out
only once. The disk keys offline players by shard, lineage and ID, and every checkpoint and snapshot names its lineage.

- The claimant asks every registered worker, until each has answered or its link is down. The 300 ms are gone. Workers of one server had no link
  to each other, so a copy on the claimant's sibling could not be asked for; now they have one.
- It copies the best vault into the new lineage, and drops its earlier log. No other copy is then a prefix of its own, so each gets a whole snapshot.
  A prefix would not do: a vault can be ahead of its log, after a transfer that was cut short.
- A receiver fills the new lineage's vault while its old copy stays whole, and switches with one checkpoint. Vaults can later be copied in the
  background on the same terms.
- A copy of another lineage is never deleted. Its players in memory are parked beside its offline ones, and that vault stays on the disk.
- Since every such takeover now copies in full, the claimant tells the heirs that it is still copying. They would otherwise displace it after 1.2 s.

A restore had a smaller form of the same flaw. A player read just before its import and just after had two states at the era's first tick.
An import that changes the state now takes a tick of its own.

The checker now lets each accepted loss take a player back or away once. It counts losses for the whole cluster, not by shard, so with several it is
lenient. The simulator's own check is exact: within one era, all exports of a shard must agree on which offline players exist.

## What the simulator found

With the new `restore` fault and before imports had a tick of their own, 27 of the first 51 seeds gave two states for one tick. With the lineage
taken out again (`vaults-merged-after-a-loss.patch`), the default sweep reports S1: an offline player has come back from an old copy.

Most other failures were the checker's, and all concerned commands. A salvaged or restored copy can hold a command at a place that no client saw.
So after a loss, a receipt for a tick that has already passed is not checked, nor during a restore one for an era's first two steps. A read that
commands keep from being replayed is counted, and is held against the replies once they reach it.

Two of 306 seeds with only restores failed to recover in time. Both had 20 ms of jitter and 512-byte datagrams, and several restores of about a
hundred players in a few seconds. The likely cause is that links drop whatever was overtaken, so that a backlog of log drains very slowly.
That was not confirmed or mended. Later changes to the draws gave those seeds other runs.

## Wrong guesses

- The first design began a lineage only when the proof was missing. But an attempt without proof can be followed by one with it, which would revive
  the old lineage after some server had parked unsaved players there. So every takeover under an accepted loss begins one.
- An empty copy at first began in lineage 0, and would have inherited the vault that an earlier loss had set aside there.

## What is left

No command reads or removes a vault that was set aside. The preview gives a copy's age in epochs, because the log holds no time of day. It is advice:
the takeover asks again, and settles for less if the server with the best copy has gone in between.
