# `burst-fails-disks`

Open. Hundreds of batches in flight can use up a server's descriptors. Its disk then counts as failed until it restarts.

A tester, a model, found it with real processes. It takes plain use: a backend with many connections.

## How it shows

Six servers had Linux's usual soft limit of 1,024. A backend kept 300 connections to each, and sent reads of 24 players. Every server ran out of descriptors. One to three of them logged "the disk has failed: giving every shard away until restarted … Too many open files". They were still `disk_trouble` 30 s after the last request, and `/healthz` gave 200, so nothing would restart them. That was 3 runs of 3, and 0 of 2 with 25 connections. The other servers played on. Two earlier runs with Skyreach, whose disks began a segment only about once, ran out of descriptors but lost no disk.

## The promise

"Starving the disks of file descriptors: HTTP connections may take half of the process's limit" (SECURITY.md). "An admin port may use half of the process's file descriptors" (docs/configuration.md).

## Cause

`Limits::connections` (http/src/lib.rs) counts only accepted connections. `Hub::deliver` (server/src/route.rs) opens one more to every other server for each batch in flight, and the pool of `client` (server/src/http/mod.rs) has no bound. Even the control's 25 connections took 303 descriptors. `roll` (disk/src/journal.rs) then cannot open a segment, and that error is final. With the systemd unit's 65,536 and 58 servers, about 1,150 batches in flight at one server would do it, by arithmetic.

## Proposed cure

A cure bounds the connections to each peer, and lets the disk wait out `EMFILE`. The server could also raise its soft limit, as the relay does. The reloading of secrets failed in the same runs. The feed's subscribers need a bound too.

## Test

[Its script](../../testing/reproductions/load/burst-fails-disks.py) is expected to fail. It shows only in some runs.
