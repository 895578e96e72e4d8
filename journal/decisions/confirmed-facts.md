# Players learn only confirmed facts

## The problem, and how we knew

A server gave its workers whatever the store had. In the schedule `world-unconfirmed`, one server alone reaches the store, writes changes that nobody can confirm, and dies as the store goes back. Its players went back to earlier facts, untold, in three runs of three.
The promises had been reworded to allow that. [The design of the head](facts-head.md#the-options) had turned down the cure, since every server would ask shard 0 about every change, and its failover would delay doors that were confirmed already.

In `world-losses`, every server loses its disk and the store never restarts. Facts then gave 503 for good, because only a running process remembered that the store had been believed.

## The options

All but the last were judged on paper.

| Option | Why not |
| --- | --- |
| A server holds back only its own writes, until a second server has them | It needs no new message, and passes the schedule. But two servers that are cut off with the store still show what is then dropped |
| A change that a shard has gone by counts as confirmed | That is [the stall](../bugs/unconfirmed-change-stalls-facts.md) that the head was built to end |
| Every server asks shard 0 about each change | Up to 40 entries a second in that log for each server, and a door that is confirmed just before a failover waits for it |
| The server that confirms tells every other | A message for each server and change. A server that is cut off from its peers' API learns nothing, though it reads the store |
| The store keeps a replaced record until its successor is confirmed | It is exact, but changes mirrors, loans, replacements, merges and patches, and ends the overlap of one write with the last one's confirmation |
| **A marker in the store, and a gate before the workers** | Chosen. It changes what is published, and not how logs are judged |

## The design

- Each version of the index waits in the **gate** until its tip is known to be confirmed.
- The server that confirms a change writes a marker with that position, in its next transaction or alone, and then answers. It waits 100 ms for that at most. So the news comes with the poll that every server makes anyway, and a failover of shard 0 cannot hold it up.
- Peers' answers carry the confirmed tip too, for a store that has died. A server asks shard 0 about a version that has waited 60 ms. After 400 ms it confirms that itself, since the writer may have died.
- A poll often brings a confirmed change together with a later one that is not. The gate then undoes the later one in a copy. That is exact only if the reader saw every value that has been replaced, which a second marker tells: the highest revision that was overwritten.
- A term's first change names the run of the store. A run cannot go back, so after a salvage of shard 0 that marker stands for the memory of a process that had believed it.

## What it costs

- A change that meets no other takes a second commit in the store before its answer, which [adds 1 to 2 ms](#the-latency-of-a-lone-change).
- A confirmed change waits for shard 0's failover if its fact is changed again within one poll, and the leader dies before the second change is confirmed.
- A server that starts while shard 0 is stalled, on a log that ends with an unconfirmed change, had no facts for its players until the stall ended. It now [borrows them](#the-first-facts-after-a-restart).

## What it showed

The story `facts` now judges every index that a worker is given: none may lack a change that one of an earlier position had, unless an operator has given that up. Seeds 0 to 1,000 pass. The planted bug `facts-shown-unconfirmed` opens the gate for a term with no confirmed change, and 7 of 100 seeds fail.

Both schedules ran unchanged with seed 1, on a dev build, and W1 held in both. They shared four cores with a compiler or the simulator, and each broke one limit of time in the view servers: over 1% of rewinds failed in `world-unconfirmed` (W3), and a neighbour waited 0.6 s in `world-losses` (N2).

A second run of each, on calm cores, used the same programs with a later client, whose protocol of views differed, so only W1 counts. It held in `world-unconfirmed`. **It broke once in `world-losses`,** in 3.4 million checks: 0.9 s after a stop of everything, a player learnt a value again that it had lacked within its region.

## The first facts after a restart

That record shows the cause. A change was sent at 9.37 s, as the servers stopped, and got no answer. The store no longer had what it might have replaced, so each new process held back the whole log.
Only shard 0 could confirm it, and shard 0 was itself waiting for facts. So all 48 shards waited out their 400 ms, and served from 10.45 s. The first change was confirmed at 10.52 s. Two states in between lacked a fact within its region.
The gap was 70 ms. The 0.9 s was only when the judge saw that player know the fact again.

| Option | Why not |
| --- | --- |
| A stopping server confirms and marks what it holds | Shard 0 may have stopped first, and a crash has no such moment |
| A fresh process shows the facts that the unconfirmed change has left alone | A player could then know half of an earlier change |
| The store keeps a replaced record until its successor is confirmed | It is the only exact cure. But an earlier build would never remove such a record, so a deleted fact could return. It also changes all that the first table lists |
| **Shard 0 leads at once, and holds its players back** | Chosen, with the three changes below |

- A shard that waits for facts has its server ask and confirm at once, without the 60 and 400 ms.
- A worker with no facts at all waits for 1 s, since shard 0's servers may start a little later.
- A server whose gate has waited for 100 ms borrows the index that a peer's workers have, if its own have none or a shard needs a later one.

The loan ends the last delay under [What it costs](#what-it-costs), wherever one peer has run on. That was a wrong answer too, and lasted for as long as the stall.
The other delay remains, and is bounded by a failover, which W1 allows. Shard 0's heir used to add 400 ms to it if only that shard knew of the confirmation, and no longer does.

One case was left: every server has restarted, and shard 0 is served over a second after another shard. A worker now [waits for its first facts however long they take](../bugs/steps-before-first-facts.md).

The story `facts` now ends by stopping all servers, or one while shard 0 is stalled, just as the store takes a change. Of 100 seeds, 43 fail without the asking at once, and 54 without the loan.
At first a server borrowed only once. Seed 202 showed that it could borrow from a peer that was a change behind, and stay there for the stall. Seeds 0 to 1,000 now pass.
A test in `facts_order.rs` fails if shard 0 waits as a candidate. [Pass 19](../../reports/promises/19-d07d1808.md) has the runs with real servers.

## The latency of a lone change

Four servers of Puck ran in network namespaces on four cores, with the built-in store and no players. One backend made 100 changes, about 70 ms apart, through each server in turn. Both were dev builds, and they ran in turn.

| In ms | Before the gate | With the gate |
| --- | --- | --- |
| p50 | 13.3, 13.9, 13.7 | 14.9, 15.1, 15.9 |
| p90 | 16.8, 17.4, 17.2 | 17.9, 18.1, 18.5 |
| Longest | 17.7, 18.6, 18.3 | 19.2, 19.5, 31.7 |

A store whose commits wait for a standby adds more. That, and `cargo xtask trials world`, have not been measured.
