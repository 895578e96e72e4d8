# `slowed-goodbye-drops-inputs`: a player who leaves in slowed time loses its last two seconds

Mended. A tester, a model, found it with real servers: 12 of 12 leavers lost about 200 inputs each.

## Cause

In slowed time a packet brought eight steps at most, and a goodbye is never repeated. The rest of the bank went to fillers. A stalled shard stepped none of a goodbye, and a costly player's got only one turn.

## Fix

The leader holds a goodbye's inputs, and [owes their steps](../decisions/owed-steps.md). It also holds those of the packets just before a goodbye, which large inputs need. An input that is held always takes the place of its tick's filler. No other fix was tried.

## What is left

Held inputs are not in the log, so they are lost if the shard changes its leader before they are stepped. That can take seconds, if a whole crowd leaves an overloaded worker. A stalled shard holds only the goodbye's own packet.

## Tests

`a_goodbye_in_slowed_time_has_all_its_inputs_stepped`, and `a_crowd_that_leaves_in_slowed_time_makes_no_pass_long_and_has_every_input_stepped`.

## Cost

No more steps than before. The log carries a leaver's inputs, where it carried one run of fillers.
