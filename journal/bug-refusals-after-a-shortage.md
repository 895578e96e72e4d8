# Newcomers were refused long after a shortage

Mended. A shortage of network does not lower a worker's limit, and one of CPU is forgotten 2 s after it has ended.

## How it showed

All 400 who came 5.5 s after a shortage of network were refused. One worker's limit had fallen from 2,111 to 610, while it was 16% busy.

## Cause

Admission counted a worker as fully busy whenever it slowed its players down, and its average remembers 10 s.

## Fix

Intervals in which only the network was short are left out of the limit. After a shortage of CPU, a second average begins, and replaces the first once it has gone 2 s without another.

## Tests

The trial that showed it now lets every newcomer in. The node's `a_worker_that_is_half_busy_has_room_five_seconds_after_a_shortage_of_cpu`.

## Cost

Two more averages for each worker. Just after a shortage the limit rests on 2 s, so a lucky moment counts for more. The change was not tried at full load.

## The attack

Somebody else read the change, and ran 60 simulated shortages, which broke nothing. They did not try it at full load either.
