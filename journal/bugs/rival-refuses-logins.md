# `rival-refuses-logins`

Partly mended. A server's own API threads count as rivals for a worker's core, even those that would yield. So a backend that reads many events lowers that server's limit by about a tenth.

A tester, a model, found it with real processes. It takes other work on a server's core, for which the documents waive much.

## How it shows

Three servers each shared a core with one busy loop, and 1,500 players came. Only 1,112 and 990 got in (2 runs of 2), while the server that was timed ran for 35% of the time. `f130a716` let in 1,327 and 1,393. With admission off all 1,500 played, 98.99% on time, in one run. So the room is real, but has no margin for T1 or a crash: this is a trace more than a clear breach.

## The promise

T5: "While there is room, 99% of logins get a state within 2 s" (docs/concepts/promises.md).

## Cause

`Usage::core_share` (node/src/health/admission.rs) takes a rival to use as much of the worker's sleep as of its busy time, and so up to doubles the cost of a session.
The server's own HTTP threads count as such a rival: a flood of `/metrics`, which needs no token, halved the flooded server's limit in 4 runs of 4.
And each worker of a server kept room for the whole of what the other servers had too much, so a server of six workers kept six times too much.

## Fix

- All who wait for `/metrics` share one scrape, of which a flood gets ten a second (`crates/server/src/paced.rs`). None is older than its request. The flood was not run again with real servers.
- A server's workers divide the others' excess between them.

## The refusals beside a busy loop are right

The script's servers were offered the same players, and one was killed. This was the development profile, and the host took under 3% of the cores.

| Admission | Players | On time, from 3 s after the kill, % |
| --- | --- | --- |
| Measured | 922, 1,040, 940 | 97.6, 92.1, 93.7 |
| Off | 1,300 | 42.5, 60.3 |
| Off | 1,500 | 43.4, 46.6, 34.2 |

The survivors ran for half of the time, which is all that the scheduler leaves them. So there is no room for what the script asks, and that part of the estimate is unchanged.

## `world+plate`

That trial has 4,000 players on six servers, 3,000 of whom join at once, and its backend reads 15,000 events a second. Each thread's time was read from `schedstat` in one run, in percent of a core:

| | The worker runs | It waits for its core | HTTP threads | The thread for batches | Its core's share, to admission |
| --- | --- | --- | --- | --- | --- |
| The server that the backend asks | 55 to 59 | 11 to 12 | 7 | 12 | about 73 |
| Three others | 55 to 60 | 4 to 6 | 4 to 5 | 0 | about 63 |

Six servers may fill 75%. The trial passed when admission did not yet count a worker's wait for its core after a sleep. Since it does, the backend's server is at its limit, and the others are too close to theirs to take its newcomers.
[The storm](storm-lowers-limit.md) then takes another tenth for some seconds, which is when the refusals come.

Whether they are needless was not shown. With four servers, 2,400 players and admission off, all three runs broke T1 and T4, and so did two of three with it on, which refused 313 to 521. But other work took 4 to 15% of the cores in those runs.

## What is left

The thread for batches yields to the worker, so some of the wait that it causes would go as the worker got busier. The kernel does not say whom a thread has waited for. No estimate of that was built, since too many players cost more than too few.

## Tests

`a_flood_shares_few_answers_and_none_is_older_than_its_request`, in `paced.rs`, and `the_workers_of_a_server_that_returns_each_keep_only_their_part_of_that_room`, in `admission.rs`. Each fails with its fix taken out.

[The script](../../testing/reproductions/rival-refuses-logins.py) is still expected to fail, though it asks for more than is safe. It shows only in some runs.
