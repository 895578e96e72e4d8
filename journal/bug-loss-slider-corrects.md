# `loss-slider-corrects`

Open. Heavy loss on a short link costs inputs.

## How it showed

With 50% loss and no lag, Skyreach's page had 15 corrections in 30 s. With 200 ms of lag as well, it had none.

## Cause

By reading: `RoundTrip::gap` takes a short link's losses for an overloaded owner, and spaces packets up to 100 ms apart. A few more losses then outlast the grace.

## Fix

None has been made yet. A client should not back off on a link that loses bursts, while its owner has asked for no slowdown.

## Tests

`a_short_link_that_loses_half_of_its_packets_costs_no_input`, in `crates/node/tests/behaviour/known_issues.rs`, is expected to fail.
