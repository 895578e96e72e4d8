# `back-off-drops-inputs`

Mended. A player who heard nothing for 2.1 to 2.5 s, although its packets arrived, lost 6 to 40 inputs.

## How it showed

A tester, a model, cut only the way to the player. Before clients [backed off](collapse-outlives-cause.md#first-fix-silence-adds-no-traffic), such an outage mostly cost nothing.

## Cause

After 2 s of silence a client sent only its oldest input. But it makes inputs for 2.35 s, so the owner gave the last of those ticks to fillers.

## Fix

A client backs off only from repeats. A packet with a new input leaves as it did before.

## Elsewhere

A slowed client also probes less often by then. That delays only the next state, and its owner waits for over 2 s.

## Test

The node's `a_player_who_hears_nothing_for_as_long_as_it_can_predict_loses_no_input` fails without the fix.

## Cost

A silent client backs off 0.35 s later.
