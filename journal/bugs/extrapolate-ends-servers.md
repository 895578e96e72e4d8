# `extrapolate-ends-servers`

Mended. A sound `extrapolate` ended every server at each start, or kept it from ever starting.

## How it showed

A tester, a model, wrote one that looked up a field's width in a table, by the player's mode. Each server aborted as its worker started. Another looped over as many timers as the state had, and `up` spun for ever.

## Cause

The fingerprint of an extrapolation came from running it on random values, which no state has. Nothing watched that for a loop. Each worker ran it again, outside its guard, where a panic aborts.

## Fix

The fingerprint now comes from the 4,224 real steps that fingerprint the rules, with the answers that a server's coder would give. It is taken once, on that run's thread and under its supervisor, and workers are given the result.
It comes after the last step, so that a failure cannot change the identity. An extrapolation that panics, loops or crashes there is not used. Clients and the lab load a game in the same way.

## Tests

- `neither_loading_nor_starting_shows_an_extrapolation_a_value_that_no_state_has`, in `crates/node/tests/behaviour/extrapolations.rs`.
- `an_extrapolation_that_crashes_or_loops_is_not_used_and_leaves_the_identity_alone`, in `crates/server/src/serve/supervisor.rs`.

## Cost

Every extrapolation has a new fingerprint. Clients that were built earlier play on, but are sent the changed bytes instead of step codes until they are rebuilt. [That takes more bandwidth](../decisions/fewer-bytes.md).
To know their fingerprint, a server would have had to make the very run that ended it.

Two extrapolations that differ only in modes which the run never reaches now have one fingerprint. A client then finds a wrong digest, and asks for the changed bytes. Loading a game briefly takes up to 5 MB more.
