# `swelling-queue-drops-inputs`

Mended. A player with large inputs lost some, if its link lost a packet while its own queue swelled, as beside an upload. It was a regression of the mend for [`queue-multiplies-inputs`](queue-multiplies-inputs.md).

## How it showed

A tester, a model, found it with real processes. Twenty players had inputs of 40 bytes, a round trip of 30 ms and 2% of loss. Every 2 s their uplink's queue grew to 300 ms. They lost 550 to 750 inputs in 20 s, where earlier clients lost none.

## Cause

A client on a short path sent large inputs only once behind any queue. A complaint and its repeat both cross that queue, which took longer than the grace.

## Fix

It does so only while its oldest input has waited for under 100 ms, or for 2 s after it was slowed down, while its owner still waits longer for inputs.

That leaves a server's own queue to grow faster again. So a worker's level now rises by four in each interval in which its links' queue is over 20 ms.

| The trial of `heavy` at 75%, eight clusters on seven cores | Runs | Longest pause of each, in s |
| --- | --- | --- |
| Before | 6 | 0.2 to 0.8 |
| The client's change alone | 10 | 0.3 to 1.2, and one dropped 33 inputs |
| With the quicker level, seven clusters, on cores so busy that the usual reply took 30 to 49 ms | 14 | 0.3 to 1.3, and one dropped 60 inputs |

With a memory of 5 s and quieter cores, four runs with the quicker level paused for 0.2 to 0.4 s, and four without it for 0.3 to 0.8 s. To skip followers from level 1 gained nothing more.
Beside a compiler, the tester's script then counted 2 to 5 lost inputs in each of three runs.

## Elsewhere

A queue on the way down counts in the same wait. A game in C counts as large by its padded size, which now costs it nothing.

## Test

The client's `large_inputs_are_all_applied_on_a_lossy_link_whose_queue_swells` fails without the fix. The quicker level has no test but that trial.

## Cost

A queue of 20 ms between servers slows sessions down after one interval, and not after three.
