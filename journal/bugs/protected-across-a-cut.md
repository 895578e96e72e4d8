# `protected-across-a-cut`

Mended. While two of three zones were cut apart, shards were `protected`, although a stop in the third stopped all play.

## How it showed

A tester, a model, found it with real processes. It takes one ordinary fault, a cut between two of three zones. A restart that the status permits then stops everybody.

Zones a, b and c had one, two and two servers, and b was cut from c. After 15 s every server called every shard `protected`, and `status` exited with 0 and said nothing of the cut. The server in a got SIGTERM and exited with 0. All 30 players then stood still for the rest of the run. With `--equal`, three zones of two servers did the same at the loss of zone a. The shards should have been `unprotected`.

Runs that showed it: 3 of 3, and 0 of 3 without the cut. With `--equal`, 2 of 2, and 0 of 1.

## Cause

`exposure` reported the cut only while a shard's two followers were apart. The leader then replaced one of them, until no replica set had both zones, and so removed the only sign.

## Fix

A replica set that lies in fewer than three failure domains needs a spare in a third, and each member checks its links to a few such (`ClusterView::needs_spare`). That was the rule for one follower, and now covers zones too.
That alone failed the test: each new follower seemed sound until its own checks had failed, so `protected` came and went. Now, once any worker misses a server in another zone, all workers of the two zones check all servers of the other.

## Elsewhere

With one follower, a spare in a member's own zone no longer counts.

## Tests

`no_shard_is_protected_while_two_of_three_zones_are_cut_apart`, in `crates/node/tests/behaviour/protection.rs`.

## Cost

While a link between two zones is bad, each of their workers sends three to ten more datagrams a second for each server of the other.
