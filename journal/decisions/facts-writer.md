# Changes of facts that race

## The problem

In the trial `world+facts`, 100 changes a second through eight servers [fell seconds behind](../../reports/world.md). The first suspect was the new note of each change on three disks.

It was wrong. These are from two runs on a shared machine, with each stage timed:

| | With the notes | Without them |
| --- | --- | --- |
| The notes, p50 | 2.4 ms | |
| Commits that won, and their p50 | 2,364, 5.0 ms | 2,160, 5.0 ms |
| Commits that lost the race, and their p50 | 2,672, 11.6 ms | 1,765, 13.2 ms |
| A change, from when it was due, p99 | 3.3 s | 1.7 s |

Alone, a change took 6 ms. While all eight writers were behind, it took 40 to 130 ms: the log has one head, and each commit made about one change. That is barely the rate that is offered, so the backlog that follows the first 100,000 facts lasted for many seconds.

## The options

| Option | |
| --- | --- |
| Take turns, by a lock in the store | A frozen server would hold it. Not built |
| Pass every change to one server | Its death would then delay every door. Not built |
| **Pass on only a change that has lost a race** | Chosen. That server commits all that wait there together. The comparison with the head still decides, so safety does not depend on who it is |

## What it gains

Changes made in 5 s by eight writers that never pause, on PostgreSQL with two standbys. The dev builds ran in turn, on five busy cores:
`trial --servers 8 --sessions 20 --store postgres --backend "world_trial doors --facts 800 --changes-per-s 4000 --first-ms 1000"`.

| Before | After |
| --- | --- |
| 235, 453, 284 | 774, 1,065, 911 |

**The trial still failed, and its own figures showed no clear gain.** T5 broke in all five of these runs: joins were refused while the 100,000 facts were being put.
The thread of facts gets a tenth of a core that its worker wants, so a busy server probably takes seconds to read so many, and a door waits behind them. That is not traced.

## Why logins are refused

The trial puts its facts while 5,000 players log in, on servers of one core. By `perf`, the eight servers' threads of facts took 5.6 s for them, or 7 µs for a fact on each, at a niceness of 10.
Admission counts the time for which a worker waits for its core as a rival's lasting share. It probably takes that thread for one, and remembers it.

These are the trial's first 6 s, one run each, with 16 to 21% of the cores taken by other work:

| | Joins within 2 s | On time at the worst server | Put in |
| --- | --- | --- | --- |
| No facts | 100% | 100% | |
| Pages are parsed on the thread of facts, and no longer on that of logins | 74.6% | 96.46% | 4.6 s |
| That, with the thread in `SCHED_IDLE` | 92.0% | 99.69% | 4.8 s |

A whole run before that change, under `perf`, had 58.6%, 98.25% and 7.9 s. The runs differ too much to claim a gain.

`SCHED_IDLE` was not kept. It does not pass either, and on a full core it would keep every door waiting.

A wrong guess was that PostgreSQL scanned the table at each poll. No scan was among its busiest functions.

## What a bulk put costs a worker

The trial sits close to what eight servers admit. A worker with 625 players runs for 52 to 60% of the time, and admission stops at a share of 72%, in which the wait for the core counts about one and a half times.
On an idle machine, that wait was 3 to 4% in steady play. During the put it was 4 to 8% at seven servers, and 15 to 19% at the one that took the requests, whose API read their JSON at the worker's own priority.

| Change | Gain by itself |
| --- | --- |
| Large requests for facts are read on the thread for batches. The notes' thread yields too, and no worker frees an old index (`d991c445`) | That server's wait fell from 19, 17 and 15% to 14, 13 and 8%. Refused logins fell from 347, 300 and 89 to 192, 7 and 0. The three parts were not timed apart, and that build also had loans of changes and a larger cache in PostgreSQL |
| A change is tried on a copy of the index, and so is never undone | Its thread of facts took 959, 909 and 1,101 ms for the put, against 1,107, 1,179 and 1,191, on a crowded machine |
| A step widens its own point by 2 m, and not each fact of its cell | Not timed. The whole look-up was 3.5% of a worker |
| A server borrows only while the store is silent, and not while it parses a large page | Not timed. Loans had cost each server 65 to 300 ms of a put, while PostgreSQL was short of cores |

A trace of the scheduler showed that a worker waits for about a fifth of the time for which a yielding thread runs, mostly in pieces of 1 to 4 ms. None of these was worth keeping:

| The yielding threads have | A worker's wait for the thread of facts, over that thread's CPU time |
| --- | --- |
| A niceness of 10, as today | 19 to 28% |
| A niceness of 15, or 19 | 14 to 20%, and 16 to 21% |
| No huge pages | 17 to 23% |
| `SCHED_BATCH` | 17 to 24% |
| A slice of 0.1 ms | 20 to 26% |
| A slice of 6 ms, which lets the worker preempt them | 12 to 16%. That is under 1% of a core, for an `unsafe` call |
| `SCHED_IDLE` | 7 to 8%. A full core would keep every door waiting |

Wrong guesses were that huge pages' faults made those pieces, and that a lower priority would end them. A toy with one spinning thread showed no wait at all.

Taking the yielding threads' CPU time off the wait that admission sees was not built. It is five times the wait that they cause, so a stream of commands would hide every real rival.

## The trial missed five doors

Whenever the lab killed the backend's first server, the backend waited 15 s for that server's feed. It then opened three doors and not eight, and none after the kill. It now finds a live server first.
