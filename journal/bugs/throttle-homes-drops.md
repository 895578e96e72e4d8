# Across a throttle, players on poor links lost a few inputs

Partly mended. Four causes are gone. A slowed player can still lose a few inputs, if its link loses two packets in a row just before it fails for over half a second.

## How it showed

The scenarios `throttle-*-homes` missed T6 in 14 of 18 runs, by 2 to 13 inputs.

## Cause

In five traced cases the player's own link had failed for 250 ms or more, which was nearly all of the grace that was left to it. In three of them a Probe overtook the first Input to get through, which was then dropped as a replay.

## Fix

[The short grace](fillers-before-half-a-second.md) and [backing off](loss-slider-corrects.md) are mended. A Probe now has the oldest unconfirmed inputs in what was its padding, so it stands in for an Input that it overtakes. Servers already stepped such inputs.

An earlier trial had the owner accept the overtaken Input instead. By itself that did not cure the scenario: 9 of 11 runs still dropped inputs.

## Tests

The node's `inputs_that_a_probe_has_overtaken_are_still_applied`, and `long_bursts_on_a_players_link_cost_no_input_that_got_through_in_time` in `testing/load`.
The lab used to excuse what a burst cost a player who had not felt the throttle. It no longer does.

## Cost

None in bytes. An input of over about 65 bytes does not fit into a Probe.

## The trace

With 3,000 players, most of them mobile, and 75% of the CPU, one run of six had dropped 63 inputs. Four more such runs dropped none.
So the links were made worse: 12% loss, and more stalls and new ports. One run then dropped none, and two dropped 515 and 34 while a compiler shared their cores. Every packet of those players was traced, and ten cases were read.

| Cases | What happened | Whose fault |
| --- | --- | --- |
| 6 | The client had no state for 2.35 s, and so could make no more inputs. Each had a new port, and a stall or long bursts. Two were traced both ways. In one, the owner sent challenge after challenge, and the link lost those or their answers. In the other, the link delivered at only two moments in 2 s, and the starved owner answered at neither | The link's in the first, and not settled in the rest. The lab excuses no input that was not made |
| 1 | The link delivered nothing for 530 ms | The link's |
| 2 | An Input arrived in time, just behind a Probe, and was dropped as a replay. The Probe had room only for older inputs. Then the link stalled for a second | Ours. Mended |
| 1 | A slowed client's packet arrived after a short burst, and left out what the burst had taken. Then the link stalled | Ours. Open |

One of the overtaken Inputs is from the same links on a simulated clock, with no throttle.

The owner now steps the inputs of an Input that only Probes have overtaken, and heeds nothing else in it. A replay gains nothing: it is opened once, is no sign of life, and gets no answer.
The test is `inputs_that_did_not_fit_into_the_probe_that_overtook_them_are_still_applied`.

## What is left

A slowed client sends an input twice where it would send it four times, unless its link is known to lose bursts. More copies would [feed a shortage of network](slowing-down-adds-bytes.md), and the client is not told which kind it meets.
A silence of over 2.35 s after a change of port, on links far worse than the trial's, has not been reproduced on a simulated clock.
The node's `a_short_burst_just_before_a_link_fails_costs_no_more_inputs_in_a_throttle` is expected to fail, and loses 12 inputs in every run.
`players_on_mobile_links_lose_no_input_across_a_throttle`, in `testing/end-to-end/server/poor_links.rs`, is the trial with real processes, and says so when the bug does not show.

## The attack

Inputs in a Probe leave S8 as it was, by a reading of the code: they are sealed and numbered like an Input's, and the Probe's size is fixed, so no answer has grown. One more trial, with 1,000 players on two cores, dropped nothing.

A later reader attacked the stepping of overtaken Inputs, and found no fault. In `replays_of_overtaken_inputs_are_applied_once_get_no_state_and_keep_nobody_online`, every Input of a player who has gone is replayed in every pass, from its own address and a stranger's.
That applies no more inputs than one delivery does, moves no address, earns no strike, gets the stranger nothing but Resets, and does not put off the session's rest.
By a reading, an overtaken Input is held to the same credit, stall and absence as any other, and a forged one costs one attempt to open it, as one with a new number always did.
It can carry only inputs that the player has sealed, for ticks that are still open, which a copy that outran the original could always deliver. So [`SECURITY.md`](../../SECURITY.md) promises no less.
The five silences after a change of port were not traced further.
