# The head of the facts

## The problem

Facts were a second replicated database. The store had the values, three servers' disks noted each position, and a quorum rule said who must be heard before a new run of the store was believed. A store that had gone back was mended name by name, from any mirror.
Five bugs were open, and each earlier mend had bred the next. The simulator ran none of this code: its facts were a perfect stand-in of 64 lines.

## First, the simulation

The logic moved into `crates/facts`, behind a trait for all its I/O. It stayed `async`, so the move changed no rule, and the end-to-end tests of Puck passed unchanged. The story `facts` runs it on a small executor with simulated time.

The checker knows only what the backend sent and got, and what workers were given. Every change names the revisions that it replaces, so each value has one known ancestry. A listing must have all or none of each change, and every change that was confirmed. After the faults, each server must confirm a change within 5 s, unless something that two servers had held is gone.

At `bfa1972e`, with the old design, 64 of seeds 0 to 1,000 failed: 42 stalls, 15 silent losses and 7 half-changes. These seeds tell the five bugs' own stories there:

| Bug | Seed | The checker said |
| --- | --- | --- |
| [`new-zone-outruns-witnesses`](../bugs/new-zone-outruns-witnesses.md) | 2326340 | a silent loss |
| [`unconfirmed-change-stalls-facts`](../bugs/unconfirmed-change-stalls-facts.md) | 1775964 | a stall |
| [`reader-makes-half-a-change`](../bugs/reader-makes-half-a-change.md) | 829725 | half a change |
| [`writer-makes-half-a-change`](../bugs/writer-makes-half-a-change.md) | 808495 | half a change |
| [`later-copy-makes-half-a-change`](../bugs/later-copy-makes-half-a-change.md) | 2386063 | half a change |

We picked them by running only the seeds whose plans had few kinds of fault, and matched them to the bugs by their schedules. The last two needed a fault with two steps, which was added for them.
It also showed what the reader's page had only guessed: a repeat with the same key got 200 from a receipt that was put back, although its change had lost.

## The rule

1. Shard 0 logs a **head**: a term, the run of the store that belongs to it, and the confirmed tip. A **tip** is the term and the revision of a log's last change.
2. A server that meets another run begins a new term for it, by compare-and-set. From then on, no change of an earlier term can be confirmed.
3. A server writes in a term only to that term's run, and only if the log's tip has reached the confirmed one. The first change carries a marker with the term.
4. A change is answered once two servers hold it and have noted its tip on their disks, and shard 0 has then logged that tip. So is a refusal, since it rests on what the log holds.
5. Wherever two copies of the log meet, the one with the later tip replaces the other whole. That is the one rule for a mirror and a store, for a loan, and for `merge-store`.

This is Raft's election restriction. Each term is one line of changes, which begins on top of every earlier confirmed change. So a later tip never lacks a confirmed change that an earlier one has, and no two logs need ever be joined.
To accept a loss is to begin a term, and write its marker, on a log that has not reached the confirmed tip. What was given up is then simply of an earlier term.

A replacement writes only the names that differ, at new positions, 8,192 at a time. Until the last transaction the log is marked as torn, and counts for nothing.

## The options

All but the last were judged on paper.

| Option | Why not |
| --- | --- |
| The head is only a position | Positions are dates. A cut-off server's unconfirmed write is later than the confirmed head, in a log that lacks it |
| The head names a branch, and markers give each branch's parent | It is right, but a merge cannot tell which of two branches was confirmed without the cluster. Adding the term for that made the parents needless |
| The head is in etcd | It would survive a crash of everything with no notes. But facts would stop while etcd is away, and it would get up to 100 writes a second |
| No notes on disks | With `node.saved = "memory"`, a crash of everything may take shard 0's last entries. Every such recovery would then need a word that gives up facts, and a merge could never end the doubt |
| Write the note after the confirmation | Then only the answering server has it, and its sync adds to the wait. Before, two sync while they read the store |
| Players learn only what is confirmed | Every server would have to ask shard 0 about every change, and its failover would delay doors that were confirmed already |
| **The rule above** | Chosen |

Our wrong guess was that the notes could go altogether. They stay, but count only where shard 0 cannot tell: after a salvage, and once at the upgrade, since an earlier build's note reads as a tip of term 0. All members but one must then answer. A server that has used the store's present run all along needs nobody.

## What it gains and costs

Each of the five bugs' scripts was right in three runs of three on the real programs. The story gained crashes of everything, salvages of shard 0, failing disks, two stores in use at once, and an operator who accepts losses early.
Seeds 1,000,000 to 1,020,000 all passed: 92 simulated hours, 3.7 million confirmed changes and 3,304 accepted losses.

The suite `cargo xtask trials world` has not been run on this design. In its place, the scenario `world` ran with four servers and 300 players on three shared cores, beside a backend that made 100 changes a second. The builds ran in turn, and all six runs passed. The old one was a release build, and the new one a dev build.

| A change took, in ms | `5205a21d` | With the head |
| --- | --- | --- |
| p50 | 8.4, 7.6, 5.8 | 8.2, 7.1, 8.6 |
| p99 | 23, 23, 31 | 17, 17, 20 |
| Longest | 3,010, 3,018, 3,009 | 3,010, 4,014, 4,025 |

The backend waited 3 s for the killed server. In the two runs with 4 s, that was also the writer, and a change that was passed to it waited 1 s more for a connection. No run of the old build killed the writer. Two more runs of the new build shared their cores with a compiler, and broke T1.

- A change has two holders and shard 0's replicas, where it had three witnesses. It no longer needs half of all servers.
- A stalled shard 0 refuses changes, and so does a cluster that is yet to be founded. After a restart of the store or of a server, reads wait for that shard too.
- If the store loses a change that was never confirmed, and no server that holds it can be reached, a player who had learnt it goes back to the earlier facts. The old design stalled there, which was one of the five bugs. Since then, [players learn only what is confirmed](confirmed-facts.md).
- While two copies of the store take writes, a server on the wrong one may give old facts until it next hears from shard 0.
- Every server asks shard 0 once a second. At first it did so in a closed world too, where each answer made the log grow, so that a patch could wait in vain for the shards to settle. An end-to-end test found that.
- A loan across two runs of the store is of all facts, and no longer of the news alone.

**It is not shorter.** These are the lines of `crates/facts`, the server's and the stores' files for facts, and the head:

| | Lines | Without comments and blank lines |
| --- | --- | --- |
| `5205a21d` | 2,786 | 2,151 |
| Behind the trait, with the old design | 3,165 | 2,396 |
| With the head | 3,059 | 2,339 |

We had expected to delete 900. The witnesses, the quorum and the join by name did go, but terms, holders, notes and whole replacement took most of their room. Loans, turns, the writer and the renewal after a loss all stay.

## What the simulation leaves out

Shard 0's replicas are a model there, and only its rule for the head is the real one. The node's tests `facts_head` cover that entry through a failover, a stop and a salvage. No worker runs, so the other stories still give players facts from the stand-in. Patches, migrations and the purging of old deletions are left to the end-to-end and store tests.

Seven planted bugs, `facts-*`, are each found within 400 seeds.

## The trials of the world, in turn with `5205a21d`

Four trials of `cargo xtask trials world` ran three times on each build, two at a time, on 16 cores each of a quiet machine. The new build was `5fbc3eeb`. **With 100,000 facts it is worse.** The other six trials, of commands, figures, rewinds and the ferry, were not run.

| Trial | | `5205a21d` | With the head |
| --- | --- | --- | --- |
| A door | Passed; on time | 3 of 3; 99.79, 99.97, 99.96% | 3 of 3; 99.92, 99.92, 99.89% |
| The door, put at the kill | Passed; on time | 3 of 3; 99.82, 99.96, 99.97% | 3 of 3; 99.91, 99.79, 99.89% |
| The plate | Passed | 2 of 3: one missed T1 | 2 of 3: one refused 51 logins |
| 100,000 facts, 100 changes a second | Passed; on time | 0 of 3; 99.18, 99.54, 99.50% | 0 of 3; **99.20, 97.41, 98.15%** |
| | A change: p50; p99, in ms | 15, 14, 14; 479, 338, 506 | 17, 24, 18; 1,156, 171, 303 |
| | CPU an input, in µs | 11.0, 10.9, 10.8 | 11.3, 12.1, 11.6 |
| | Corrections | 0, 0, 0 | 1, 0, 2 |

In the second round the new build's cores waited 12 s for their host, and otherwise at most 1 s. An earlier set of six runs is missing, because our command cut its output off.

Both builds fill those 16 cores, so a little more work costs much time. The new one took 1 to 7% more for the door too, where facts hardly change. With four servers and 200 players, twice each, the threads that serve facts took 0.45 and 0.47 cores in all, against 0.35 and 0.34.
Nearly half of that is in the threads that write the notes, and the rest in the API's and the keeper's. We have not tried to take it out.
