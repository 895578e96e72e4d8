# A crash of the game while etcd was down left shards that needed an operator

Mended. A failed worker's disk is sealed once its first report has timed out, after 10 s.

## How it showed

While etcd was down, players crashed the game on two servers. Each waited for etcd and failed its liveness probe, which ended it. With etcd and every disk back, 12 of 32 shards stayed stalled.

## Cause

The watchdog sealed the disks only after its report had succeeded, and an orderly stop cannot seal a stuck worker's disk.

## Fix

`Watchdog::report` seals that worker's own disk between attempts. The server's other workers play on, and seal theirs in an orderly stop.

## Tests

`servers_that_are_ended_while_their_reports_wait_for_etcd_leave_no_shard_stalled`, with real servers and a real etcd.

## Cost

None.

## What is left

A SIGKILL within those 10 s is a crash like any other, and two of them are beyond a single crash.
