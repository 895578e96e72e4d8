# `loop-in-system-calls`

Mended. A step that looped round a system call stopped three servers of four, for half a minute or more.

## How it showed

A tester, a model, had one input make a step loop round `getrandom`. The client repeated it to each new owner, and every shard stalled.

## Cause

The watchdog counted only time in user space and time asleep, and such a loop gains almost none of either.

## Fix

`Lookout` also counts a call's time in the kernel, up to the limit for sleeping: 150 ms on a worker or a view server, and a second for JSON. That is below the 220 ms of a failover, so the heir usually has the report in time.
It reads the clock that the kernel samples at its timer's ticks. The exact one can run on while a virtual machine's host has taken the core away.

## Tests

`a_step_that_loops_round_a_system_call_costs_one_server`, in `testing/end-to-end/server/brittle_game.rs`.

## Cost

A sound call in which the kernel works for 150 ms, as it might to free memory, is now taken for a loop. Waiting for a disk does not count.
