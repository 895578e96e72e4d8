# `noted-server-serves-nobody`: a server refuses its peers' facts for a change that only it has noted

Mended. A tester, a model, found it on real servers. It came from the mend of [`steps-before-first-facts`](steps-before-first-facts.md).

## How it showed

A machine with a server and the store crashed during a change of facts, and the server was back first. It took shards, and a quarter of the players stood until the store was back. That took 2 of 23 plain crashes.

## Cause

A disk notes a change before it is confirmed. A starting server took no facts older than its note, although its peers had every confirmed one. And [it took shards all the same](factless-server-takes-shards.md).

## Fix

The note counts only while shard 0 has not told how far the facts are confirmed. Until the server has them, it takes no shard.

## Tests

The trial `start_with_a_later_note`, in the simulator's story `facts`.

## Cost

None. Such a server has its facts about a second after its start, when it first asks shard 0.
