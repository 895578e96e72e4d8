# `clock-stays-slow`: a slow device loses 95% of its inputs for good

Mended. A tester, a model, found it with 10 to 15 frames a second, and a round trip that fell by 360 ms for a second or two. Half a minute later, about half of the players still lost 95% of their inputs.

## Cause

A client that was ahead made its inputs 12.5 ms apart, until its next 16 samples. When the lag returned it leapt every 50 ticks, and each leap threw the samples away. With few frames it never had 16 again.

A leap also aimed at a spare of 40 for the newest input. With frames of over 250 ms, each packet's oldest input was then still too late.

## Fix

A trim of the clock is a number of inputs, just enough to make up the difference, and any leap ends it. The spare that counts as late is lower by the length of the frame.

The tester's cure, that a leap ends a slow period, is a part of that. Alone, it would leave a client with 3 frames a second slow for five seconds.

## Tests

`a_client_with_few_frames_keeps_up_once_its_lag_has_fallen_and_come_back`, and `a_client_with_long_frames_keeps_up_soon_after_a_still_longer_one`.

## Cost

Two comparisons for each input, in the client.
