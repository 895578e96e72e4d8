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

**The trial still fails, and its own figures show no clear gain.** T5 broke in all five of these runs: joins were refused while the 100,000 facts were being put.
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

## What to try next

Take that thread's CPU time off the wait that a worker reports to admission. Have the server that makes a change place each fact once: it now places it, takes it back and places it again.
