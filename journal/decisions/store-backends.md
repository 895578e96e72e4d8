# The two stores

[One shared store](shared-store.md) gives the contract and its reasons. This page is about carrying it out, on PostgreSQL and on `surefoot store`, in `crates/store`.
The runs are in [the report](../../reports/player-store.md). Where an option has no number, it was rejected by argument and not built.

## The client

A worker must never wait for the store, twenty servers of eight workers must fit PostgreSQL's 100 connections, and every request needs exactly one answer.

| Option | Connections for 20 servers | |
| --- | --- | --- |
| A connection for each worker, as in the prototype | 160 | Too many. A read also waits behind that worker's commit |
| A pool, with a statement for each request | its size | Each write pays for a commit on three machines, and a storm of logins for a round trip each |
| **Two lanes a server, each with one batch under way** | **40** | Chosen. What gathers during one round trip is the next batch, so there is no timer and no setting |

A request travels with its `Debt`, which answers `Unavailable` when it is dropped. So a full queue, a timeout and a lost connection need no code of their own to answer exactly once.

Reads are given up after 1 s. Writes get 5 s, because a slow disk that made every commit take 1.5 s would otherwise never confirm one. But a frozen primary must not keep a write for 5 s after its successor is up.
So when either lane fails, the other drops its connection, and a failed read also ends the write under way.

## Finding the primary

The driver can be given several hosts, but tries them in turn. A frozen host accepts a connection and says nothing, so it would cost a whole timeout at every attempt. We ask all hosts at once,
and keep asking a standby on the same connection, which outlives its promotion.

A deposed primary that wakes up still says that it is one. It can confirm nothing, since its standbys have left it, but it answers reads. The serials make that safe: it is `Behind` as soon as it lacks anything.
They would also make it a false alarm of lost writes, in front of an operator who has a command to accept those. So of two primaries we take the later timeline, and `Behind` is passed on only from a connection that is under a second old.

## Ways in which a commit seems safe and is not

| Hazard | Cure | Test |
| --- | --- | --- |
| The database is set to `synchronous_commit = off` | Our sessions set it themselves | `no_write_is_confirmed_without_the_standby` |
| A wait for the standbys is cancelled. PostgreSQL sends a warning, and then reports success | Any warning during a statement fails it. We first matched the name of the C function in the warning, but that would fail open if it were renamed | the same |
| The row is then visible, so the next write changes none, and might not wait | Every write updates its shard's serial, so its commit waits, and covers all earlier ones | the same |
| `statement_timeout` does not cover an ordinary commit. Abandoned sessions would keep their locks and use up the connections | The write is a procedure that commits by itself, inside its statement. That also spares the commit a last message from a server that may be frozen | the same |
| Under READ COMMITTED, one statement that checks the serial and writes rows sees an old snapshot after it has waited for a lock | The procedure locks its shards first, in order, and reads them in later statements | `a_write_that_waited_for_a_fence_or_an_assignment_is_refused` |
| A read sees the serial of one moment and the row of another | It is one statement, with one snapshot | the contract's |
| `pg_restore` has loaded the serials but not yet the players, who would all look new | A read names the players' primary key, which is made last. Without it the store is `Empty` | `a_dump_that_is_old_or_half_restored_is_never_believed` |
| Only `surefoot.cluster` was emptied, and a new cluster founds the store with another shard key | Founding is refused while there are players | the same |

A read may see a commit that no standby has, after a cancelled wait or a restart. That needs no cure: its leader was never told of it, so it has not evicted those players and does not read them.
A leader of a new era reads nothing before a write of its own is confirmed, and that covers all earlier commits.

## The table

IDs are `numeric(20)`, because a `bigint` would show half of them as negative and sort them wrongly. There is no index on the ID alone: it would cost every insert,
and the planner might choose it for a shard's scan. A join on `surefoot.shards` finds an ID by the primary key.

## Patroni

`synchronous_node_count` is 2. With 1, a commit is on two machines, and those may be the two that lose their disks. `synchronous_mode_strict` makes the last machine wait for a standby, and not confirm alone.

We expected patroni to get through the loss of two disks by itself. In the first such trial, the second loss came two seconds after the promotion, before the third machine had become the new primary's synchronous standby.
Patroni then rightly promoted nobody, the store stayed away, and the trial failed its read-back. `patronictl failover` made that machine the primary. The guide now has that step,
and the scenario has an operator who takes it, 16 s after the second loss.

**Patroni lost commits.** In one of three trials with a frozen primary, patroni 3.0.2 lost three seconds of confirmed commits. Its `etcd3` code renews the leader's key with a plain put if its cached view says that it leads,
so the machine that woke overwrote its successor's key. The successor demoted itself, and both standbys went back to the old primary. The servers noticed at once, as they should, but the writes were gone.
We had taken `synchronous_mode_strict` for enough. Patroni's code for etcd's older API renews the key by compare-and-set, so the lab and `deploy/` now use that. One frozen and one cut-off primary have passed with it, which is too few to show that the race is gone. [A test of the race itself](ledger-of-losses.md#patroni) does.

Logins come back before writes do. A promoted standby answers reads at once, but commits only when the other has found it, which took 1.4 s more in the first trial. The lab counts the store as away until it commits.

## `surefoot store`

Its connections are sealed with the cipher and the secrets that workers already use, since TLS would need certificates that `up` does not have. One thread commits whatever calls have gathered.
It verifies every page when it starts, because a damaged key would make a player look new. That takes longer as the file grows, which suits a store for development.

## Wrong guesses

- The first trials of a failover failed T5, with 194 and 790 logins refused, and we suspected the burst of logins at the store's return. The same trial with no fault in the store refused 259.
  Three surviving servers with 2,000 direct players were simply at the limit that [admission](../../docs/internals/overload.md#admission) keeps for another crash. Later trials have more room.
- Those trials showed that the lab did not read back an offline player whose login had begun and never got in. It does now.
- The first world of five million had one imported player a tick too far on. We had taken the import for plain set-up, but shards changed leader some 280 times during it.
  An import logged its new tick and its state as two entries, and a takeover may keep the first alone, so the repeated import took another tick. They are now one entry, and
  `an_import_that_a_takeover_cuts_short_and_that_is_repeated_takes_one_tick` fails without that.
