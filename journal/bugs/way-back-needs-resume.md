# `way-back-needs-resume`: a server that leaves during an upgrade stalls the way back

Mended. If a drained server was stopped before an upgrade had opened, `5205a21d` took it for crashed, and every shard waited for `resume`. Nothing was lost.

A tester, a model, found it with real processes. It showed in 5 runs of 5.

## Cause

A departure takes an incarnation of its own. That release knows no departures, so the disk's seal seemed to be an earlier process's.

## Fix

A server writes no departure until [new formats are allowed](way-back-loses-shard.md).

## Tests

`goes_back_from_servers_that_have_stopped`, in `sdk/host/tests/tally/upgrades.rs`.

## Cost

A server that is stopped in that time counts as down, and should return with its own disk.
