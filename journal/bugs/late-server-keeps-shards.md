# `late-server-keeps-shards`: a slow server in a nearly full fleet could not be drained

Mended. Every other reason to give shards away outranks a limit for lateness. The tester's script was right in one run with the fix.

A tester, a model, found it with real processes, in 7 runs of 14. `surefoot drain` failed, and SIGTERM handed nothing over for 20 s.

## Cause

A worker that is over its limit gives shards only to calm takers with room. Placement, the offer and the copy's priority all asked that first, even of a worker that was draining or unfit.

## Fix

All three ask `Load::is_over_on_time_limit`, which now holds only for a worker that is `fit` or `ejected`.

## Test

`a_late_worker_that_is_drained_or_unfit_gives_all_away_though_nobody_has_room`.

## Cost

Such a drain can overload the takers, as any other can.
