# `rival-refuses-logins`

Open. Other work on a worker's core, or a flood of `/metrics`, cuts admission by more than it takes.

A tester, a model, found it with real processes. It takes other work on a server's core, for which the documents waive much.

## How it shows

Three servers each shared a core with one busy loop, and 1,500 players came. Only 1,112 and 990 got in (2 runs of 2), while the server that was timed ran for 35% of the time. `f130a716` let in 1,327 and 1,393. With admission off all 1,500 played, 98.99% on time, in one run. So the room is real, but has no margin for T1 or a crash: this is a trace more than a clear breach.

## The promise

T5: "While there is room, 99% of logins get a state within 2 s" (docs/promises.md).

## Cause

`Usage::core_share` (node/src/health/admission.rs) takes a rival to use as much of the worker's sleep as of its busy time, and so up to doubles the cost of a session. `Admission::limit` then scales that from zero, although much of it is the fixed cost of waking: a worker with 50 players was 14% busy, and one with 400 only 35%. `lack_of_room` also takes the whole fleet's `excess_elsewhere` off each worker's limit, after the floor of `least_limit`, so by reading even an empty worker can refuse.

The server's own HTTP threads count as such a rival: a flood of `/metrics` halved the flooded server's limit, in 4 runs of 4. That may be the cause in `world+plate`, which was not run.

## Proposed cure

Admit what is safe. The script asks for more than that, so it may go on failing after a fix.

## Test

[Its script](../../testing/reproductions/load/rival-refuses-logins.py) is expected to fail. It shows only in some runs.
