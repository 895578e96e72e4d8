# `server-repeats-batch`

Mended. A server's own retry applied thousands of one player's commands twice.

## How it showed

A tester, a model, found it. Three backends sent one player batches of 3,000 commands, and its owner was killed. Each of 24,000 was sent once, and the state took 26,176.

## Cause

A server got a leader's answers all together or not at all, and repeated the whole group. A player kept only 4,096 keys, so newer commands had pushed the unanswered ones out.

## Fix

Three rules make the repeat safe at any rate:

- A player forgets no key of its last 15 s of play.
- A command gets 409 while 8,192 are that young or pending, which bounds the player's size where it was.
- A server repeats a command or a deletion for no more than 10 s after a leader may first have taken it. It then answers 503.

Forwarded answers also come back singly, so only unanswered requests are repeated.

## What was not chosen

Streaming alone only narrows the window. A 409 at 4,096 young keys would have left an offline player with no room after a burst, since its ticks stand still.

## Elsewhere

A planned handover repeats by the same code, and a backend's repeat within 10 s is as safe.

## Tests

`no_burst_pushes_out_the_key_of_a_command_that_a_server_may_still_repeat`, in `crates/node/tests/behaviour/bursts.rs`. The limit of 10 s has no test of its own.

## Cost

One player takes about 550 commands a second at most, over any 15 s.
