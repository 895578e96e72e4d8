# `throttle-homes-drops`

Open. Across a throttle, players on poor links lose a few inputs.

## How it showed

The scenarios `throttle-*-homes` missed T6 in 14 of 18 runs, by 2 to 13 inputs.

## Cause

In five traced cases the player's own link had failed for 250 ms or more, which is nearly all of the grace that is left to it. In three of them a Probe overtook the first Input to get through, which was then dropped as a replay.

## Fix

None has been made yet. A trial that accepted such an Input did not cure the scenario: 9 of 11 runs still dropped inputs. [The short grace](bug-fillers-before-half-a-second.md) and [backing off](bug-loss-slider-corrects.md) may be the cause.

## Tests

`inputs_that_a_probe_has_overtaken_are_still_applied`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail. It shows only that one of the causes.
