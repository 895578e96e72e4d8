# `fillers-before-half-a-second`

Open. Fillers begin after about 0.3 s of silence, where 0.5 s is promised.

## How it showed

Ten frames of 0.42 s each cost fillers and a correction, on loopback.

## Cause

The grace is 50 ticks of unspent credit, and a client keeps 8 to 22 of them unspent on purpose.

## Fix

None has been made yet. The grace could count from the last input, if S7 and S11 still hold then.

## Tests

`a_frame_of_less_than_half_a_second_costs_no_filler`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
