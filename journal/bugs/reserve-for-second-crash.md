# `reserve-for-second-crash`

Open. After a crash, the others keep room for a second, and refuse logins while under half busy.

A tester, a model, found it with real processes. It takes one crash.

## How it shows

Three servers had 1,200 players. After one was killed, all 400 newcomers were refused, while the other two were 43 and 44% busy. That was 2 runs of 2, and 0 of 1 without the kill.

## The promise

T5: "While there is room, 99% of logins get a state within 2 s" (docs/promises.md).

## Cause

`Admission::review` (node/src/health/admission.rs) gives `worst_failures` only the servers that are fit now. So the moment that the reserve is used, a new one is kept for a second crash. With two left, that is `(_, false) => 0.5`, though a last server can confirm nothing alone. The zoned arm beside it gives up that reserve for just such a reason. The fleet's limit falls from 1.8 cores to 0.9. With four servers it falls from 2.7 to 1.8, which is 67%, and that fits refusals that were seen earlier at 70%. By reading, each step of a rolling restart does the same.

`least_gain` makes it last: the limit stayed at 459 while the worker went from 63% busy to 44%.

## Proposed cure

A cure counts the reserve from the members, so that a server which is down is the failure that it was kept for. T1 and T3 must still hold through a first crash, at whatever is admitted.

## Test

[Its script](../../testing/reproductions/load/reserve-for-second-crash.py) is expected to fail. It shows only in some runs.
