# `large-read`

Open. One read of thousands of players, each with thousands of commands, takes over 2 GB.

A tester, a model, found it with real processes. It takes one valid request for players with many commands.

## How it shows

32 offline players had 4,000 pending commands each. One `/v1/read` named each of them 128 times, to stand for 4,096 such players. It took the server from 89 MB to 2,325 and 2,306 MB, in 2 runs of 2, and 900 MB were still held 12 s later. Reads of 64 at a time stayed under the limit in 2 of 2 (139 MB in one). No limit was applied, so the kill itself was not seen. Play and `/healthz` were not disturbed. With 2,000 commands it took 1,122 MB.

## The promise

`deploy/kubernetes/servers.yaml` gives a server 2 GiB. "Memory is small: 60 MB for a server of one worker, and 20 KB a session" (docs/capacity.md).

## Cause

`check_bulk` (server/src/http/players.rs) bounds only the count. `read_many` holds every player and the whole JSON at once, and nothing bounds how many such requests run together. `command_outcomes` gathers whole logs likewise.

## Proposed cure

A cure streams the answer, or bounds the bytes in flight.

## Test

[Its script](../../testing/reproductions/load/large-read.py) is expected to fail. It shows only in some runs.
