# `drained-by-an-old-map`

Open. If the server that answers cannot reach etcd, `drain` can say that one which holds shards may be stopped.

A tester, a model, found it with real processes. It takes one ordinary fault, a server that cannot reach etcd, and an operator who drains another one. The runbook's alert for that fault says to drain nothing, but the command does not refuse or warn.

## How it shows

Server 1 lost etcd while server 4 was stopped. Server 4 then started and got shards. `drain 4` was given all four addresses. It at once printed "Server 4 owns 0 shards and follows 0. It can be stopped.", and exited with 0. By etcd's records, that server led 5 to 29 shards and followed 35 to 63. Ten seconds later it still led 5 to 27, probably because of `offered-to-the-blind`. The command should have waited or failed. An operator who then destroys the machine causes a crash in place of a handover.

Runs that showed it: 3 of 3, and 0 of 3 while server 1 reaches etcd. One more run, which waited for more shards on server 4, did not get that far.

## The promise

"`surefoot drain ID` moves all of a server's shards to the others, and exits with 0 once it holds none" (docs/restarting.md).

## Cause

`drain` (server/src/cli/remote.rs) counts shards in the status of whichever server answers first. It never looks at `coordinator_reachable`, so it believes a map that stopped at the cut.

## Elsewhere

`settled_status` believes the same map. By reading, so do `drained` and `is_unneeded` (server/src/serve/shutdown.rs) on a server without etcd.

## Proposed cure

A cure is to succeed only on the word of a server that has caught up with the coordinator since the drain began, and of the drained server's own workers.

## Test

[Its script](../../testing/reproductions/core/drained-by-an-old-map.py) is expected to fail.
