# Offline players in one shared store

`34221ac` is the last commit of the old design, in which each replica kept its shard's offline players on its own disk. [Copying in the background](background-copy.md) and
[accepting a loss](accepting-a-loss.md) describe it, and stay as they were written.

## The problem

A studio's offline players are the one thing that it can never get back, and we kept them in a replicated store of our own making. A search with real processes found five new ways to lose or stall them.
After `drain` had said "It can be stopped", 40,000 to 50,000 of 60,000 were gone. `accept-loss` erased most of 40,000, in two ways. Two network cuts of a second and then one crash lost confirmed players.
The simulator passed 2,800 seeds with all five bugs in place.

## The options

| Option | For | Against |
| --- | --- | --- |
| Mend the copy | No second service | Two of the five had no known cure short of more protocol |
| Put offline players back in the snapshot | Simple | A failover waits for them, which is why the background copy was built |
| One SQLite or redb file that the servers share | No process to run | A server that is frozen in a commit locks out all the others |
| **One store behind a small contract** | The copy, its coverage and its lineages go. A studio already runs, backs up and queries a database | A second stateful service, and logins wait while it fails over |

A prototype of the last took 790 lines out of `node`, passed 17,000 seeds and lost nobody in the five checks. So we finished it.

## The rules

The obvious design is wrong in three ways, which rules 1, 8 and 9 mend. A row's *version* is its tick and its count of other changes. A request's *serial* is its era, its epoch and a count.

| | Rule | Without it |
| --- | --- | --- |
| 1 | The store refuses everything if a shard's serial is below the last one in that shard's log | An old dump rolls players back, silently |
| 2 | It refuses a write unless its serial is higher, and a read from an earlier epoch | A late write lands after its player has been shown |
| 3 | It replaces a row only by a higher version | A salvaged replica overwrites a later state |
| 4 | It refuses another cluster, and only founding makes shards in it | An empty database makes everyone new |
| 5 | A leader writes only committed states | The store holds a state that the next leader never had |
| 6 | It evicts only what was confirmed and has not changed since, and logs that serial first | A player is in neither place |
| 7 | Only a successful read with no row means a new player | A time-out makes a player new |
| 8 | A new era moves no resident into it. Each is held against its row first ([until lately](../bugs/salvaged-rows.md), it was written, evicted and read back) | An old state gets the highest version. In 600 seeds of losses, the store was newer than the salvaged replica 1,208 times |
| 9 | A new era drops the reads under way, and reads nothing until one write is confirmed | A write or a read from the lost history gives one tick two states |
| 10 | A server that alone lacks the store gives its shards away. A shard reads nobody while 2,048 wait to be written | Its logins wait for ever, or memory fills |

Each has a bug in `testing/sim/planted-bugs`, whose name begins with `store-` and the rule's number.

## Decisions after the prototype

**One operation on the whole store.** Founding it, accepting its loss and handing it to a new cluster are one compare-and-set on its owner, which can also raise serials. Each real store implements that once.

**The coordinator first, the store last.** The prototype raised the store's serial and then began the era. Cut short in between, that leaves a shard which the store refuses as deposed, and which no status
could tell from a leader that really is. In the other order the store goes on saying "behind" until the last step, so the operator sees the same message and runs the same command. Both orders are safe.

**Only the shards that lost a write change their era.** The command compares each leader's last write with the store's serial. So a second run finds nothing to do, and other players are not logged out.

**A server starts without the store, but not on a wrong one.** Residents must fail over while the store is away, and that needs restarts. Only a cluster in which no server has ever registered may found a store.

**A row knows its cluster.** A login is refused unless its stamp, which begins with the epoch, is later than the player's last. Epochs start again in a new cluster, so an adopted player could not have logged in
until its shard had failed over as often as in the old one. We found that by reading, and the prototype never met it. Forgetting the stamp at every new era would have let a recorded login be replayed, so it is forgotten only when the cluster differs.

**A tombstone is an ordinary session with no state.** It is logged, evicted and versioned like any other, so no rule above needed a second case. An export has to go on past a page of them, since an empty page means the end.

**When is a server alone?** Our first rule was: without the store for 1 s, while most others have had it for 1 s more. That keeps logins out for over 2 s. And after a failover of the database, servers reconnect
a time-out apart, so the last would give its shards away for nothing. It now takes 1.3 s, or 4 s after an outage that was shared. These times are reasoned, and not tuned. The 4 s [later became 2.6 s](flap-damping.md#a-cut-from-the-store-at-the-end-of-an-outage).

**Reads can work while writes do not,** as when every synchronous standby is gone. The first status called that "ready". It is now `not_saving`.

**An orderly stop writes the online players.** They have to stand still for that, or no write would be the last. Servers that stop together wait for each other, 4 s at most, since a write needs a commit and so a follower.

## The simulator

The prototype failed five seeds of 2,000 when the store's outages were added to single faults. In four a command was kept out for over 2 s, and in one a player who had been evicted could not return.
That is the design's price, and the promises now state it. The referee excuses a player only if a read of that very player was lost to an outage, and only until the outage ends. A cut between one server and the store excuses 2 s at most.

| Sweep, at `de64f4a` | Seeds | Failed |
| --- | --- | --- |
| The default, with 9,757 outages and 3,104 rollbacks | 15,000 | 0 |
| `--story beyond --store rollbacks --offline-players 100` | 3,000 | 0 |
| `--story within --store outages` | 3,000 | 0 |
| `--offline-players 1000` | 500 | 0 |
| `--story beyond --faults disaster,restore,needless-loss --store outages --offline-players 200` | 1,500 | **4** |

Some commits later, the last sweep failed seeds 182 and 1436, and the default failed seed 19744 of 15000 to 19999. None of these broke a promise of safety. In each, the shards were not all protected within 10 s, on links that lose 10% of all datagrams.
Those in the last sweep have one shard, whose 200 players are in memory together. Their snapshot seems to be too much for such a link, and the simulator used to give such runs a fifth or a twentieth of the players.
In 19744, two healthy followers were taken for stuck, one after the other, and each was then avoided for 5 s. **Neither is mended.**

Of 17 planted bugs, the simulator finds 11, and a named test of the node finds each of the others. It never met an uncommitted write that did harm (rule 5) in 2,100 seeds, nor a read that outlived its era (rule 9) in 600.
The two bugs in fencing need a write that lands after a salvage, and take some hundreds of seeds. With no handover (rule 10), the simulator at first passed, because nobody repeated a command for a player who was not in memory. Now somebody does.

## On PostgreSQL, by hand

One run, with three servers, etcd and one PostgreSQL 15, followed [the guide](../../docs/recover/recovery.md). It had 2,000 offline players in 256 shards, of whom 40 changed after a `pg_dump`.

| Done | Seen |
| --- | --- |
| `pg_restore` of that dump, with the servers running | `behind` at the first look, 3 s later. A read of a changed player got 503. `accept-store-loss` moved 36 shards, and a second run none |
| The schema dropped | `empty`, and a new server refused to start. All resumed by itself when a current dump was restored |
| A server pointed at another cluster's database | It refused to start, and `adopt-store` refused too, since the shard keys differ |
| etcd and all servers killed, and their files removed | A new server refused to start. After `adopt-store` the new cluster opened |

After each recovery a backup had the 2,000 players of the dump, equal in all but what a new era changes.

## What an independent search found

[The report](../../reports/offline-search.md) has the runs.

**A higher version is not always a later one.** We had noted that a deposed leader's replica holds entries that were never committed, and had not seen that do harm. With real processes it did, at the first try:
salvaged by `accept-loss`, it brought deleted players back and erased confirmed commands of offline ones. Versions order only committed states. So a row now names the *term*, era and epoch, of the last leader that served the history it comes from,
and is never replaced by a row of a lower term. A leader logs its term, but one that has salvaged a replica does so only in the new era.
Ordering by term first and version second would be wrong: a later leader may rewind a player whom it cannot replay, to before that player's row. So both must hold.
Reading each stale player before writing it would have spared the column, but needs a second way through eviction.

**A tombstone keeps its keys.** A command that timed out at a frozen server was repeated at another, and the player was then deleted. When the first server woke, it passed the command on, and the player was back.
Now the keys outlive the deletion, and pending commands count as applied to the state that was erased. Listing them as lost would invite the backend to send them again. [They have since got a list of their own](../bugs/deletion-calls-pending-applied.md).
A late deletion did the reverse, and erased a player who had started anew. So a deletion has a key too, and leaves a tombstone even of somebody who has never played. The key is required, or "every request is safe to repeat" would have an exception.

## What remains

- A player who was offline during a loss has no client to tell. It can only see that its tick is from a new era.
- An old cluster that still runs after `adopt-store` goes on answering its connected clients, in the old era. [It now pauses](../bugs/adopt-live.md) as soon as it reaches the store.
- If a shard loses every replica and the store goes back in time at once, no replica remembers the lost write. [The coordinator now does](../bugs/forgotten-write.md), but for the last second.
