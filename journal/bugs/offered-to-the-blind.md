# `offered-to-the-blind`

Open. A failing server offers its shards for ever to one that cannot reach etcd. Their players stand still.

A tester, a model, found it with real processes. It takes two faults, 12 s apart: one server cannot reach etcd, and another's disk fills up.

## How it shows

The server with the full disk kept 4 to 10 shards for the whole 20 s of the run, and 11 to 29 of 120 players stood still. Each of those shards had a second follower that was fit and had etcd, and should have gone to it. The status did call most shards `unprotected`.

Runs that showed it: 3 of 3, and 0 of 3 while every server reaches etcd.

## The promise

"A worker that has a trouble which the others have not *steps aside*: it hands its shards over" (docs/overload.md), and T3. The check's schedule `lingering` holds a fault that follows a lasting one to the same 2 s.

## Cause

`handovers` (node/src/placement/balance.rs) takes any worker that is `Fit`, and ignores `Load::lacks_coordinator`. `Follower::handle_offer` accepts, but its claim is never written. After a second, `Reconfiguration::offer` drops the handover and remembers nothing. That worker has gained no shard, so it is still the lightest, and `pick_any` picks it again, for ever.

## Elsewhere

Every cause of stepping aside takes this path. It also explains why orderly stops "took about 20 s" in journal/bugs/blind-follower.md. `offer_to_any_follower`, `give_way`, `stand_in` and `ClusterView::drawn_for` choose without that flag too.

## Proposed cure

A cure is to offer no shard to a worker that lacks the coordinator, to have it decline, and to back off from any successor that let an offer run out.

## Test

[Its script](../../testing/reproductions/core/offered-to-the-blind.py) is expected to fail.
