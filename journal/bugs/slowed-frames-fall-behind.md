# `slowed-frames-fall-behind`: in slowed time, a game with few frames loses most of its inputs

Mended. A tester, a model, found it with real servers. At rates of 45 to 59%, players with 5 frames a second lost over 60% of their inputs.

## Cause

A slowed packet has six new inputs at most, and a frame sent one packet however many gaps had passed. So 5 frames kept up with a rate of 30% at most.

## Fix

While inputs are left over, the next packet is due a gap after the last one *was due*, as for any other backlog. So a long frame sends the packets that it has missed. No other fix was tried.

## Test

`players_with_a_long_round_trip_or_few_frames_lose_no_input_in_slowed_time`.

## Cost

Such a client now sends as many packets as any other, in bursts of up to half a second's worth.
