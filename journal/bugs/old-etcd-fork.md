# `old-etcd-fork`: the coordinator restored under running servers

Mended.

## How it showed

The coordinator was restored while five servers ran, and two were restarted. 2 to 14 players then had two histories at once, and both confirmed commands.

## Cause

The restarted servers [believed the old map](old-etcd.md), and the running servers' error invited the restart. With `coordinator.dir` those did not notice at all: they kept the unlinked file open, and went on granting epochs in it.

## Fix

The refusals of [`old-etcd`](old-etcd.md) keep a restarted server out. Besides:

- `Log::catch_up` gives up if the path no longer names its file, or the file has shrunk.
- A running server that has given its coordinator up looks through a new connection each second. If that holds this cluster and lacks a write, twice in a row, it leaves an objection there. So even a new server, or one that was cut off, is refused while the store is away.
- The error says to restart no server alone, and names [the guide](../../docs/internals/going-back.md).

## Tests

`going_back::servers_that_run_while_the_coordinator_is_restored_play_on_and_let_no_other_start`, with real processes, and `embedded::a_log_that_is_replaced_or_overwritten_by_a_copy_is_never_written_again` in the coordinator.

## Cost

Two more system calls in each look at the embedded log, every 10 ms.

## What is left

A server that cannot tell by itself, and starts within about 1.5 s of the restore while the store is away, runs until the objection is written.

## The attack

The coordinator was restored under three running servers, on etcd and on a directory. They went on confirming commands, a fourth was refused twice, and on etcd all three stopped with 0 within 2 s. Both ways back then had every player. For what broke, see [`old-etcd`](old-etcd.md#the-attack).
