# Vouching for the coordinator

## The problem

A restored etcd was believed unless somebody objected. Each fix had added an objector: a file on each disk, bookmarks, the store's epochs, a successor's empty write.
[`unseen-restore`](../bugs/unseen-restore.md) took them all away, [`store-knows-better`](../bugs/store-knows-better.md) showed that the store's objection was heard only at a start,
and [`rotten-seen`](../bugs/rotten-seen.md) that a false objector could end the cluster.

The rule is now the other way round: **the coordinator counts as away until it is vouched for.** `crates/coordinator/src/roll_call.rs` has the logic, and says why it is enough.

## What counts as a break

A restore ends every connection, so a server that has kept one knows that there was none.

| Option | Verdict |
| --- | --- |
| Count a break whenever no member is followed | The first sketch. A token that expires ends all of a server's connections at once, and servers that started together would lose them together. With one unretired dead member, that needs an operator for nothing |
| etcd's Raft index, term or cluster ID | They can expose a restore, but not rule one out: files that are put back look like a restart |
| **Keep the old TCP connection, and count a break unless a quorum still answers on one after the new one is open** | Chosen. A new login, a cancelled watch and a rolling restart are no breaks. It waits 500 ms at most, and not at all if the old ones are closed |

tonic dials again by itself when a channel's connection ends. A write that was queued before a restore could then have reached the copy. So the connector yields one stream and then fails,
and each write carries the count of breaks for which it is meant.

If every server knew one member only, that member's crash would be a break for all, and a server on the same machine could not answer. We looked at "all members but one", and dropped it:
a follower that is cut off from etcd commits without seeing its own naming, so one absent leader can be the only one who knows. Instead, servers ask etcd for its members, and follow those that the configuration leaves out.

Nor do the others' seals prove anything when one disk is bad after an orderly stop. The model finds a lost grant as soon as one member is not waited for (`Flaw::AllButOneSuffice`), and no cleverer rule can tell these two histories apart:

1. Servers A, B and M stop, and M's disk is lost.
2. A and B stop. M runs on, a new server joins it, and the two confirm states in M's shards. Then etcd is put back to before that server joined, and M's disk is lost.

A and B hold the same bytes in both, and so does etcd. So does the player store, until one of those players is written. To go on would silently lose the second history's states, so the stall stays, and an operator's word ends it.

## How the roll is called

| Option | Writes when N servers start | Verdict |
| --- | --- | --- |
| Each server lists the nonces that it answers in a key of its own, and polls all keys every 20 ms | Up to N² of N nonces each, and N watchers for each | The first sketch. For 100 servers, about 2 GB of events by estimate |
| One key for everything, by compare-and-set | N, in N rounds of contention | Not built |
| **A question for each server, and one shared answer** | N questions, and an answer for each batch | Chosen |

No member has to answer another. A question that is written after our own was written to this very coordinator, and says by itself that its author found nothing missing.
The first to ask therefore hears everybody, becomes sure, and answers all at once. Questions are repeated each second, only so that every server's status can name who is missing.
The thread wakes for posts and members, and every 50 ms to look at one counter. Twenty servers in one test vouch after a restart of etcd; no larger fleet was run.

A question counts only if its author has heard of as many servers as we have. Otherwise a server that has just joined could become sure on the word of members who never saw it register, and so would never miss it.

## The seal

The file of seen versions trails by 250 ms, so a crashed server's file cannot show that nothing is lost. A process that ends in good order, or by its watchdog, stops following the map and seals the file.
The seal names its incarnation, so a later start voids it even if the file is put back.

We first meant to use the workers' seals, but those are kept for each replica, and a server that is drained has none. They serve only for a file of `f130a716`, which has no seal of its own.

A server that has never been sure records nothing. It has acted on nothing, and would otherwise object to the latest data after it had run on a copy.

## Objections

An objection used to end every server. Now it only keeps the members and the operator from vouching. A server that is sure ignores it: the coordinator is the latest, or an operator has spoken.
So one disk from a clone costs one server. `compare_with_store` and its thread are gone. The store's epochs were still checked at a start, until that [became part of the roll call](../bugs/store-late.md), and are when an operator speaks.

Bookmarks stay. After an operator's word on a copy, other writes can raise the versions to where a returning server saw them.

## The operator's word

The plan was a new era in each shard that lacks its leader or all its followers. That misses a case. A follower takes over, with the other follower, which like the old leader is cut off from etcd and sees nothing there.
Only the one who took over knows. So the era begins in each shard that lacks *any* replica, or its claimant, and in all shards if the store shows the map to be old.

An era in every shard would need no such argument. But a new era needs the store, and `accept-loss` would tell every player. What is left: an outsider led a shard while all three of its replicas were cut off from etcd, and it never wrote to the store.

Those shards' takeovers fence only the replicas that the map names. So unless the operator says that the absent servers are stopped, the word takes effect only after any lease of theirs has run out.

At first the word began only an era, and we thought that enough, since ticks and the store's serials are ordered by it. The simulator disagreed in 2 of 1,800 seeds: a player never got in again.
In the seed that we traced, its row in the store came from a forgotten later epoch, and logins are ordered by epoch alone. Nonces and replicas are too. So the word now also writes a claim, whose epoch is the era's number. That is above any that a lost history can have reached, however often etcd is restored.
With the claim, no seed has failed in that way. It costs such a shard a takeover, and three more bytes in each frame between peers.

Versions cannot jump, since they are etcd's own. A relay may keep a lost route until the version has caught up, so the guide says to restart relays.

## What the tests found

- A server whose crash report waits for etcd seals its disk and may then be killed. We had sealed the seen file only at the very end, so `servers_that_are_ended_while_their_reports_wait_for_etcd_leave_no_shard_stalled` failed. It is now sealed then too, and the mirror follows only crash reports from there on.
- In the simulator, a word without a loss turned a salvage that was pending into a resume, which could never finish. A pending salvage now stays one.
- The disks of `9de5545` have no seen file, so that upgrade needs one `resume`.

## The model check

`testing/model/tests/vouching.rs` runs the real `RollCall`, with a restore to any point, and without objections.

| Founders, besides one that joins | Faults | Writes | States |
| --- | --- | --- | --- |
| 1 | 2 | 6 | 7,332,578 |
| 2 | 1 | 4 | 2,439,965 |

No server is ever sure of a coordinator that lacks a grant which was used. It finds a counterexample without each of four rules: the seal, a new nonce at each break, counting only later questions, and the count of servers.

## Refused writes

The probe was a read. Now each server also sends a write each second whose comparison fails. etcd checks its quota and permissions, but makes no revision, so no watcher hears of it.
On etcd 3.4.23, nested transactions escape both the quota and the permissions, so a full etcd is truly usable. On 3.7.5 both are refused, and the tests see the reasons.

## Spent keys

A deleted key looks like a restore, so only keys that any server can see to be spent are deleted (`spent.rs`). `crash/N` stays: a report takes the first free number, so a slow server would fill a gap that the others have passed.
There is one for each server that the game's code has ended, so they are few.

## Results

On four shared cores, with the dev profile.

| Check | Result |
| --- | --- |
| The simulator, seeds 9,100,000 to 9,103,999 | None failed. They restored the coordinator in 522 faults, and an operator vouched 1,261 times |
| The same with `--faults old-coordinator`, seeds 0 to 599 | None failed |
| The planted bug `crashed-server-vouches` | Caught by 22 of 36 seeds |
| The reproductions of `store-knows-better` and `rotten-seen` | Right in 3 runs of 3 each |
| A crash, a crash after an outage of etcd, and an orderly stop of everything | Needed nobody in 3 runs of 3. The pause was 0.3 s in the runs that we read |
| The lab's three trials with etcd | Pass on 3.4.23 and on 3.7.5, once each |

etcd 3.7.5 was built from its Go modules.
