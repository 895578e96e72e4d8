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

## A moment without CPU

At 70% of capacity, `throttle-in-homes` refused newcomers for over 5 s after its shortage of network had ended, where its siblings stopped within 3 s.

The second average did not leave out the intervals in which the network was short. So one interval that was blamed on the CPU began an average of a fully busy worker, and that replaced the true one 2 s later.
In the node's test cluster, a half-busy worker with 250 players had a limit of 185, 3 s after the shortage. That average now leaves those intervals out too.

The test is `a_moment_without_cpu_in_a_shortage_of_network_leaves_room_once_that_is_over`. The trial's own logs were not kept, so that this was its cause is inferred.
With three servers and 1,250 sessions, two runs of that trial held with the change, and two without it.

Someone else read this change and ran nothing against it. They found no fault: the limit from a moment without CPU now lasts until the network has also been well for 2 s.
