# `two-zones-share-nothing`

Open. With two zones, a cut between them moves every replica of some shards into one, and they stay `protected`. If that zone then dies, saved moves are lost.

A tester, a model, found it with real processes. It takes two zones, a cut between them, and then the loss of one.

## How it shows

Two zones were cut apart for 11 s, and one then died. 5 to 8 of 24 shards that were `protected` stalled, and after `accept-loss` 5 to 14 of 40 players had lost confirmed inputs. During the cut a server also called up to 19 shards `stalled` while everybody played.

Runs that showed it: 3 of 3, and 0 of 2 in the control.

## The promise

A `protected` shard "would survive any one crash" (docs/operations.md). With two zones, docs/zones.md promises only one server's crash, but the status does not tell the operator what the cut has done.

## Cause

Two zones that are cut apart must either stall or save in one. `exposure` (`node/src/status_report.rs`) does not report a set of replicas that lies in one zone of two.

## Proposed cure

Have it report that.

## Test

[Its script](../../testing/reproductions/leads/two-zones-share-nothing.py) is expected to fail. It shows only in some runs.
