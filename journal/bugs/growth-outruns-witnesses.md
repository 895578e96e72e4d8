# `growth-outruns-witnesses`

Mended. While a cluster grew, servers that were cut off from etcd confirmed a change of facts by the old quorum. If they died as the store went back, the others believed that store, and nothing said that the change was lost.

A reader, a model, suspected it, and a developer, a model, reproduced it with real processes.

## How it showed

Servers 1 and 2 of three are cut off from etcd, and two more join. The first two confirm `door`, as two of three may. They die, and the store comes back as an older copy. The other three gave the facts without `door`, in 4 runs of 4.

## Cause

A new run of the store is believed if the servers that are away would not suffice as witnesses. The readers reckoned that by five members, and the writer had reckoned by three.
A newcomer did count as away, but only until it had first heard from its peers.

## Fix

A server that joins a cluster which has shards counts as away until every earlier member has said that it knows of it, or is retired. It then reads the store once more, and notes that position. A file keeps this state across restarts (`server/src/facts/newcomer.rs`).
The old quorum and the newcomers together always make a new quorum, so the readers wait. The fix can only stall.

| Option | Why not |
| --- | --- |
| Confirm nothing without etcd, or only with three witnesses | Facts must change while etcd is away, and a cluster of three must ride out a crash |
| The witnesses say which members they know | Both may be cut off |
| A marker for each newcomer in the log of facts | It is a write with no witnesses, so a start could put [every server in doubt](unconfirmed-change-stalls-facts.md) |

## Elsewhere

A newcomer in a new zone also makes the quorum larger, and is mended with it. An old member that [changes its zone](new-zone-outruns-witnesses.md) is not. A reader with an old list of members believes no new run, since that must be listed in etcd.
By reading, two ways are left. A newcomer may also lose its disk before the cut ends, and with it the file. And founders are not marked, so the cut may come before the cluster has its first shard.

## Tests

[The script](../../testing/reproductions/growth-outruns-witnesses.py) must pass, and fails without the fix. With `--control` it shows that newcomers count once they are known.

## Cost

While an earlier member stays down and is not retired, those that have joined since count as away at a restart of the store. An answer between servers lists the members.
