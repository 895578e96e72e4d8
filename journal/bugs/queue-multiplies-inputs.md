# `queue-multiplies-inputs`

Mended. With 75% of their bandwidth, servers of a game with large inputs paused players for up to 12 s, and dropped inputs, against T6.

## How it showed

The project's own `play_slows_down_and_goes_on_with_three_quarters_of_the_bandwidth` began to fail on busy cores. We ran its trial with the release builds of `ca90dad1` and `f9632a29`, eight clusters at once on seven cores.

| Clients | Servers | Runs of 6 that dropped inputs | Median of the longest pauses |
| --- | --- | --- | --- |
| Old | Old | 0 | 0.9 s |
| Old | New | 1 | 0.8 s |
| New | Old | 3 | 1.4 s |
| New | New | 4 | 1.6 s |

So a change of the clients had tipped it over. But no part of their back-off, `0066e681`, was the cause: with three of them switched off together, pauses were as long. Every build was near the edge.

## Cause

We counted the inputs that clients sent, by the rule that made them do so. Just as the queue began, they sent four to five times as many as they made. It overflowed in a third of a second, before the request to slow down had crossed it. Each lost packet then wasted a round trip of inputs.

- **Half of that came from one client in 15,** which believed that its link lost bursts, and so sent trains of up to three full packets for each input. Its shard had once been handed over. A new leader knows no packet numbers, so it took all the earlier packets for a burst. A guard against that asked whether the leader had had an Input before, but only after noting this one.
- **The rest came from ordinary repeats.** An input goes in four packets while it is unconfirmed. On a short path that is one packet, and behind a queue of 40 ms it is all four.

The level falls to 0 within 1.4 s of an empty queue, so all of this happened again every 3 to 4 s.

## Fix

The leader asks before it notes the packet. And a client whose inputs have over 32 bytes repeats them only as a slowed one does, while its least round trip is under 100 ms and its last was 30 ms above that. That has since been [narrowed](swelling-queue-drops-inputs.md). A link that is known to lose bursts keeps its copies.

| Variant, three runs each | Longest pauses, in s |
| --- | --- |
| Neither (seven runs) | 0.6 to 4.1 |
| The leader's mend | 0.3, 0.9, 1.0 |
| That, and a client stays frugal for 5 s after it was slowed, and sends its backlog slowly | 0.3, 0.3, 5.9 |
| **Both mends** | 0.16, 0.18, 0.20 |

Those builds also had [acks that list their gaps](../decisions/log-priority.md). Without the leader's mend, no change of the client or of the controller kept every run under a second.

## On noisy cores

With a quarter of the CPU stolen, runs still failed. A trace showed that leaders had skipped followers before the shortage, since a few stalls raise both the level and the smoothed round trip. The trial then took the smaller traffic for the need, and three quarters of that cannot carry the inputs.
So a follower is skipped only if eight samples in a row, over 100 ms, have each been held up for 30 ms. The one with the far longer queue is skipped, and a client stays frugal for a while after it was slowed.
The node's `no_follower_is_skipped_for_a_shortage_of_cpu` and `the_first_follower_is_skipped_if_its_queue_is_far_longer`, and the client's `a_client_that_was_slowed_lately_sends_large_inputs_once_on_a_short_path`, show those. [The log's priority](../decisions/log-priority.md#the-second-try) has the figures.

## Elsewhere

The false Notice made the players of every shard that moved send all of their unconfirmed inputs in each packet for a minute, in any game. At a round trip of 150 ms that was 2.5 times the bytes.
On a path of over 40 ms, every input already goes four times, so a queue adds nothing.

## Tests

The node's `a_new_leader_does_not_take_what_went_to_the_old_one_for_a_burst` and the client's `a_short_queue_does_not_multiply_the_copies_of_large_inputs` fail without their mends.
`large_inputs_are_all_applied_on_a_lossy_link_whose_delay_swings` guards the cost.

## Cost

On a short path with a queue, a lost packet of large inputs is made up for by a round trip, and not by the next packet.
