# Slowing down added more bytes than it saved

Mended. A slowed client sends a large input once, and a leader whose network is still full sends the log to one follower instead of two.

## How it showed

With Skyreach at 30 frames a second and 75% of the inbound bandwidth, throughput fell to a sixth, and players paused for 7 to 9 s. The game `heavy` collapsed even at 90%. With the first fix alone, 300 of its players at 75% paused for 2.4 s and lost 18,359 inputs, and 900 paused for 10.9 s.

## Cause

A slowed client sent each input twice, where on a short link it had sent it once. With few packets to save, or large inputs, that added bytes, and the queue never drained.

For `heavy`, no slowing down could be enough. Each input brings the servers 478 bytes: 124 from its client, and 354 of replication. Three quarters of that is 358,
and three copies of the input with two shares of a logged state are 324 already.

## Fix

A slowed client repeats a packet's inputs only if they take 32 bytes or less.

A commit needs only one follower, and a takeover hears from both. So from level 8, at either end, a leader *skips* a follower whose link has a queue: it sends it nothing for 1.5 to 3 s, and then a snapshot.
If the other follower stops answering, that snapshot leaves at once. A game whose state is larger than 150 inputs, such as Skyreach, would save nothing, and skips nobody.

Smaller formats for inputs and the log were not tried. They would lower the need too, and 75% of that would be below the three copies.

## Tests

The client's `a_slowed_client_sends_a_large_input_once`. The node's `behind_a_lasting_queue_only_one_follower_is_sent_the_log` and `a_crash_while_a_follower_is_skipped_loses_nothing_and_pauses_nobody_for_long`.
`games/heavy/bin/tests/shortage.rs` is the trial itself. Its worst pause was 0.4 s, and no input was dropped.

## Cost

While it is slowed, a client with large inputs needs a round trip to make up for a lost packet.

While a follower is skipped, the last 3 s at most are on two servers, not three. If the other follower dies then, the shard pauses for a snapshot, where it would not have paused at all. A drain may wait 3 s longer.

T6 still ends at 75%. When one server of five was also killed, which left the others about 60% of their need, players paused for up to 6.5 s. Nothing saved was lost. That is [`crash-in-a-shortage`](crash-in-a-shortage.md).

## The attack

Somebody else built `heavy` with leaders that skip a follower whenever they may, with no queue at all. 3,400 seeds of the simulator broke no promise, 400 of them with only single crashes, stops and freezes.
So `protected` stays true: a skipped follower counts for no commit that it does not hold, and a takeover needs both followers. The real trial passed four times of four on two cores, with a worst pause of 1.05 s.
