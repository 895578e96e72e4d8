# `stopped-time-called-dropped`: the lab has no verdict on inputs that are lost in slowed time

Open. No fix has been tried. A tester, a model, saw it on an overloaded fleet, at `04a29ea8`.

## How it showed

The lab's verdict said that 1.08 billion inputs were dropped. Its own counts show that all but about 25,600 were never made, since time was slowed.
No verdict looks at those that were made and lost, which is what T8 promises. Under a throttle that is deeper than T6's, a run passes however many are.

## The cause

`Meter::parked` settles an input that was never made as one that was not applied (`testing/load/src/player/meter.rs`), and the report has no rule for T8.

## Test

`inputs_that_are_made_and_lost_in_a_deep_shortage_fail_the_run`, in `testing/load/tests/play/judging.rs`.
