# `lead-relay-wait`: a relay's own wait for bundles had sound servers ejected

Mended. A round trip is late only beyond the wait that the relay has chosen. The tester's case has not been run again on real processes.

A tester, a model, saw it in 6 of 9 runs with `--bundle-wait-us 10000`, on crowded cores, and in none of five with no wait.

## Cause

On a busy path, a query waits for its bundle and its answer for another. On an idle path neither waits. Two waits of 10 ms are more than the 15 ms from which a round trip is late, so the busy path alone seemed bad.

## Fix

`LatePaths::note_answer` allows for both waits.

## Test

`a_relays_own_wait_for_bundles_does_not_make_its_busy_path_late`.

## Cost

With a long wait, a path must be that much worse before it moves players. A fair queue at the relay, which delays only its busy flow, would still be taken for a bad path. That has not been run.
