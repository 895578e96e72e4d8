# `queue-delays-carrier`

Mended. Behind a queue between the servers, a player on a lossy link who was cut off from its leader paused for up to 5.8 s. So did a game of 4 frames a second, with no queue.

A tester, a model, found both with real processes. The first came with the mend of [`collapse-outlives-cause`](collapse-outlives-cause.md), and the second is older.

## How it showed

Bulk TCP kept a queue of up to 200 ms on the servers' links. Players at 100 ms and 5% loss were cut off from their leader and one follower, and about 10 of 24 paused for over 2 s, which T3 forbids. That was 2 runs of 2.
A game at 4 frames a second, on a clean link, paused for 5.2 s in 3 runs of 3.

## Cause

A leader offers a carrier once complaints have gone on for long enough, which behind a queue is up to a second. It began again at any gap of 200 ms.
One lost probe of a slowed client made such a gap. So did every round of a client that had backed off, or had few frames.

## Fix

A client is also offered a carrier once it has complained for a second, with gaps of up to 1.3 s, and has confirmed no new state meanwhile (`ClientPath::stuck_for`).
At first such complaints counted towards the usual 40 ms too. A player who lost half of its packets then lost inputs.

## Elsewhere

Fillers and timeouts also ask whether a client has complained within 200 ms. They were left as they are.

## Test and cost

The node's `a_player_whose_probes_are_far_apart_is_carried_too`. The testers' scripts were not run again. Behind a long queue, a player still waits a second for its carrier.
