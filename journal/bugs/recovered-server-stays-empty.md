# `recovered-server-stays-empty`: a server that had recovered stayed empty beside full ones

Mended. A worker that is on time again is held back by nothing once half of the others are full. The tester's script could not tell in two runs, since the stalling server was not emptied within 22 s. The others were 66 to 77% busy. In one run of `ee824dc8` they were under 60%, and it was emptied in 4 s. That difference is not traced.

A tester, a model, found it with real processes. One server stalled for a few seconds, and another then crashed. The first stayed 10% busy for two minutes, while the rest were 99% busy and a third of inputs were late. That breaks T3 and T7.

## Cause

A worker that had shed players got them back only in a calm fleet, and the fleet was not calm because that worker was empty. By reading, a limit above 0 never ended beside workers that were full and not yet overloaded.

## Fix

The limit and `has_shed` both end while half of the others are overloaded, or are 85% busy while this worker is not late alone (`node/src/health/on_time_limit.rs`). It then counts as spare, as a restarted one does.
To let it count as spare in spite of them would have been one more exception, and would have left the limit.

## Test

`a_worker_that_has_recovered_is_held_back_by_nothing_once_the_others_are_full`.

## Cost

In a full fleet, a machine that is late only under load gets that load back.
