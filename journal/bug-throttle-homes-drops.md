# Across a throttle, players on poor links lost a few inputs

Partly mended. Three causes are gone, but one run in six with many mobile players still drops some inputs across a throttle of CPU.

## How it showed

The scenarios `throttle-*-homes` missed T6 in 14 of 18 runs, by 2 to 13 inputs.

## Cause

In five traced cases the player's own link had failed for 250 ms or more, which was nearly all of the grace that was left to it. In three of them a Probe overtook the first Input to get through, which was then dropped as a replay.

## Fix

[The short grace](bug-fillers-before-half-a-second.md) and [backing off](bug-loss-slider-corrects.md) are mended. A Probe now has the oldest unconfirmed inputs in what was its padding, so it stands in for an Input that it overtakes. Servers already stepped such inputs.

An earlier trial had the owner accept the overtaken Input instead. By itself that did not cure the scenario: 9 of 11 runs still dropped inputs.

## Tests

The node's `inputs_that_a_probe_has_overtaken_are_still_applied`, and `long_bursts_on_a_players_link_cost_no_input_that_got_through_in_time` in `testing/load`.
The lab used to excuse what a burst cost a player who had not felt the throttle. It no longer does.

## Cost

None in bytes. An input of over about 65 bytes does not fit into a Probe.

## What is left

`throttle-in-homes` and `throttle-out-homes` dropped nothing in five runs each. With 3,000 players, most of them mobile, and 75% of the CPU, one run of six dropped 63 inputs. Before the fixes, three of four dropped from 8 to 327.
That run was not traced, so it may be what the lab used to excuse. `players_on_mobile_links_lose_no_input_across_a_throttle`, in `testing/end-to-end/server/poor_links.rs`, is that trial, and says so when the bug does not show.

## The attack

Inputs in a Probe leave S8 as it was, by a reading of the code: they are sealed and numbered like an Input's, and the Probe's size is fixed, so no answer has grown. One more trial, with 1,000 players on two cores, dropped nothing.
