# `drained-by-an-old-map`

Mended. If the server that answered could not reach etcd, `drain` could say that one which held shards might be stopped.

## How it showed

A tester, a model, found it with real processes. It takes one ordinary fault, a server that cannot reach etcd, and an operator who drains another one. The runbook's alert for that fault says to drain nothing, but the command does not refuse or warn.

Server 1 lost etcd while server 4 was stopped. Server 4 then started and got shards. `drain 4` was given all four addresses. It at once printed "Server 4 owns 0 shards and follows 0. It can be stopped.", and exited with 0. By etcd's records, that server led 5 to 29 shards and followed 35 to 63. Ten seconds later it still led 5 to 27, probably because of `offered-to-the-blind`. The command should have waited or failed. An operator who then destroys the machine causes a crash in place of a handover.

Runs that showed it: 3 of 3, and 0 of 3 while server 1 reaches etcd. One more run, which waited for more shards on server 4, did not get that far.

## Cause

`drain` counted shards in the status of whichever server answered first, and so believed a map that had stopped at the cut.

## Fix

`drain` succeeds only once every worker of the drained server says that it is empty (`Load::is_drained`), and the answering server has the coordinator. A worker is not empty while it holds a log that a leader has sent it, whatever its own map says.

## Elsewhere

A stopping server's `drained` and `is_unneeded` go by the same word of its workers. `retire` now catches up with the coordinator before it judges. `status` says when its server lacks the coordinator, and `resume` and `accept-loss` write by compare-and-set, which an old map loses.

## Tests

`a_drain_does_not_end_by_a_map_from_before_the_server_got_its_shards`, in `testing/end-to-end/server/stopping.rs`, and `a_server_whose_old_map_does_not_name_it_is_not_drained_while_it_follows`, in `crates/node/tests/behaviour/ranking.rs`.

## Cost

A drain takes a few tenths of a second longer. It fails if the first server that answers lacks etcd, and says so.
