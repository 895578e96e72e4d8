# `slow-core-is-deposed`: long passes make a slow server seem dead, again and again

Open, though its failovers are gone. A tester, a model, found it with steps of 50 µs, and a neighbour that took three quarters of one server's core. 23 to 38 shards failed over from that live server, and players paused for over a second.

## Cause

A pass was bounded by datagrams, and not by time. So the passes of a worker that was behind grew beyond 220 ms, and heartbeats leave only at their ends. The simulator ended its passes by time, and so never showed it.

## Fix

The clock ends the intake of players' packets after 4 ms. It is read between slices, which the cost of a step keeps short even within one batch. That cost also limits a pass that works off a stall's queue, and a takeover's replay.
Fillers and backlogs have [a limit of their own](../decisions/owed-steps.md).

To send heartbeats between batches would bypass the rule that the disk comes before any send.

## What is left

In one run of the tester's script with this fix, no shard failed over, but players still paused for 0.6 and 0.8 s. T7 allows 250 ms. The host took a third of the cores during that run, and the pause is not traced. Only the script shows it.

The simulator still ends a pass after 2 ms, and charges nothing for fillers. It should go by the server's limits.

## Test

`datagrams_that_take_long_end_a_pass_in_the_middle_of_a_batch`, in the server.

## Cost

A worker that is behind makes more passes, each with its fixed cost. With cheap steps, the limit of bytes comes first, as before.
