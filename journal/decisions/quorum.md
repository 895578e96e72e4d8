# One quorum, and zones in it

## The problem

"The leader and any one follower" was spelt out in about ten places: the commit, a change of followers, the acting leader, a stop, the status and the simulator.
Zones only ranked followers. So a leader whose followers elsewhere had gone silent replaced them with neighbours, and its zone's death then took every replica.
[A fresh answer from the coordinator](../bugs/zone-goes-deaf.md) cured that for a deaf zone, but not for one that had lost only the other servers.

## Options

| Option | Why not |
| --- | --- |
| Count acks by zone when committing, and change nothing else | A takeover still needs every follower. If one shares the leader's zone, that zone's loss stalls the shard, though nothing is lost |
| Let the taker work out the zones too | Leader and taker may know different members. They must agree on the quorum, so it belongs in the record that both have read |
| Never have a follower in the leader's zone | A shard could not be handed over within a zone, and four servers in three zones would have one follower after a crash |
| **Voters and learners in the replica set** | Chosen |

## The design

`ReplicaSet` lists which followers are learners. An entry is committed on the leader and any voter, and a takeover hears the leader or all voters.
With three zones or more, a follower in the leader's zone is a learner, and no set is proposed without a voter. Then any zone's loss leaves the leader, or all voters.
A record without learners reads as before, so stored maps need no change.

Three special cases became one rule: **a leader commits what is committed in every replica set that the coordinator names or yet may.**
That covers steady play, a change of followers, and a candidate that leads before it is named. The last used to need the old leader, and that it was itself a follower. It now needs the old set's quorum, in which it may count itself. So a learner can act too.

A shard with both followers in one other zone survives any zone's loss. So a small zone need not follow every shard, and a zone that returns protects all shards at once.

**Two zones** get none of this. A state that must be in both would stop all play at the loss of either, and etcd cannot survive both cases anyway.
**With three, one alone saves nothing,** even if it has most servers and the coordinator. To its own servers, a zone that has lost its links looks just like the survivor of two.

## The model

`testing/model` was changed first. With `Learners::Any`, either follower may be a learner, which covers a successor that is sent the log lazily.
With `Learners::ByZone` it also checks that two zones have held what is saved, and that any zone's loss leaves a proof.
It finds a counterexample to each of three flaws: a learner's ack counts, a learner acts without an old voter, and a voter shares the leader's zone.

The simulator catches the last of those as a planted bug, in 2 of 100 seeds with four servers. With only `zone-crash` it missed it in 300, since placement keeps followers elsewhere until another zone has been away.

## Four replicas, saved on three

Two crashes in different zones at one moment can still take a leader and a voter. To survive any two, an entry must be on the leader and two of three voters, and a takeover hears the leader or any two.
That is one more field in `ReplicaSet`, and two changed lines. It is not built. By arithmetic it would cost:

- half as much again of replication's bytes, and of the followers' CPU; a third more memory and disk;
- the second quickest ack of three, in place of the quickest of two;
- with three zones, the loss of the one that has two voters stops commits until a new voter has a copy. So a zone's loss would pause two thirds of the players, and not a third. Four zones avoid that.
