# `refusals-after-a-shortage`

Partly mended. Newcomers were refused long after a shortage, while there was room.

## How it showed

All 400 who came 5.5 s after a shortage of network were refused. One worker's limit had fallen from 2,111 to 610, while it was 16% busy.

## Cause

Admission counted a worker as fully busy whenever it slowed its players down, and its average remembers 10 s.

## Fix

Intervals in which only the network was short are left out of the limit.

## Tests

The trial that showed it now lets every newcomer in. `a_worker_that_is_half_busy_has_room_five_seconds_after_a_shortage_of_cpu`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.

## Cost

One more average for each worker. The change was not tried at full load.

## What is left

After a shortage of CPU, the limit still stays low for longer than the 5 s that T6 allows.
