# `new-zone-outruns-witnesses`

Mended. While zones are added to a cluster of seven or more, servers that are cut off from etcd confirm a change of facts by the old quorum. If they die as the store goes back, the others believe that store, and nothing says that the change is lost.

A tester, a model, found it by reading the fix of [`growth-outruns-witnesses`](growth-outruns-witnesses.md), and showed it with real processes.

## How it shows

Seven servers are in one zone. Servers 1 to 3 are cut off from etcd, and server 7 is stopped in order and started in a second zone. The three are then cut off with the store, and confirm `door` before they count the rest as down. They die, and the store comes back as an older copy. The other four give the facts without `door`.

Runs that showed it: 3 of 3, and 0 of 1 with `--control`, in which server 7 keeps its zone.

## The promise

An old store is noticed (docs/build/world.md; W1l, W1m), and "You can add zones to a running cluster by a rolling restart" (docs/operate/zones.md; Z6).

## Cause

With one zone any three witnesses suffice. With two, three in one zone suffice only as half of all members (`Quorum::is_met_by`, crates/server/src/facts/quorum.rs). The writer reckons by one zone, and the readers by two.
`newcomer::arrives` marks only a server whose ID is new, and `Seen::members` has no zones.

## Elsewhere

By reading, so does any change of a member's zone, and with no cut from etcd if it comes after the three have died.

## Proposed cure

Count a server as a newcomer also if its zone differs from the one that the coordinator has for it, and let `Seen::members` give each member's zone. The old witnesses and that server then make a quorum in two zones.

It has not been tried. It changes a message between servers, and would not cover a change of zone after the witnesses have died.

## Fix

There is no quorum of witnesses any more. Shard 0 logs each confirmed change, and its replicas follow changes of members and zones as every shard's do. See [the decision](../decisions/facts-head.md).

## Tests

[The tester's script](../../testing/reproductions/new-zone-outruns-witnesses.py) must pass, and so must the simulator's story `facts`, which found this bug too.
