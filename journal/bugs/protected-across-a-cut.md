# `protected-across-a-cut`

Open. While two of three zones are cut apart, shards are `protected`, although a stop in the third stops all play.

A tester, a model, found it with real processes. It takes one ordinary fault, a cut between two of three zones. A restart that the status permits then stops everybody.

## How it shows

Zones a, b and c had one, two and two servers, and b was cut from c. After 15 s every server called every shard `protected`, and `status` exited with 0 and said nothing of the cut. The server in a got SIGTERM and exited with 0. All 30 players then stood still for the rest of the run. With `--equal`, three zones of two servers did the same at the loss of zone a. The shards should have been `unprotected`.

Runs that showed it: 3 of 3, and 0 of 3 without the cut. With `--equal`, 2 of 2, and 0 of 1.

## The promise

A `protected` shard "would survive any one crash" (docs/operations.md), and with three zones "Any zone's loss" (docs/zones.md). The rolling restart goes by that word (docs/restarting.md).

## Cause

`exposure` (node/src/status_report.rs) reports the cut only while a shard's two followers are apart. `Copyset::improved` then replaces one of them, until no replica set has both b and c, and so removes the only sign. The last test counts the zones that have a fit server, and never asks whether the survivors of one zone can reach a voter in another. This is the neighbour of `false-protected`.

## Elsewhere

With `node.followers = 1`, `ClusterView::spares` and `hears_spare` count a spare in the survivor's own zone, which could not vote.

## Proposed cure

A cure is for each worker to keep checking a link to every other zone (`take_stock_of_replication`), and for `exposure` to require that, whichever zone is lost, an heir hears a server in a second one.

## Test

[Its script](../../testing/reproductions/core/protected-across-a-cut.py) is expected to fail. It shows only in some runs.
