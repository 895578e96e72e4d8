# `factless-server-takes-shards`: a server without facts takes shards, and serves nobody

Mended. A tester, a model, found it on real servers. It came from the mend of [`steps-before-first-facts`](steps-before-first-facts.md).

## How it showed

The store was away. A server restarted, with its TCP to its peers cut, and so could not borrow the facts. Balance gave it a quarter of the shards, whose players got no reply. `status` called it `fit`.

## Cause

The wait for the first facts stalled a worker's shards, but was in no condition, rank or load.

## Fix

A worker gossips `lacks_facts`. If another server that is in service has them, its condition is `awaits_facts`: it hands its shards over, takes none, comes last in a failover, and fails `/readyz`.

If all lack them, all stay fit and nothing moves, since shard 0 must be led to confirm the change that they wait for. `status` names them, and `/readyz` fails unless shards are excluded.

The flag is apart from the condition because after a restart of all, some server is the first to get the facts. A worker that leads waits 600 ms before it steps aside, or that server would get every shard.

## Tests

`a_leader_without_facts_keeps_its_shard_only_until_another_server_has_them` and `a_follower_without_facts_is_no_heir`, in `facts_order.rs`.

## Cost

One spare bit of a rumour. If most servers lack the facts, the few that have them carry every shard meanwhile.
