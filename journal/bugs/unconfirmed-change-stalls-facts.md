# `unconfirmed-change-stalls-facts`

Mended. If a server is killed as the store goes back, and it alone held a change of facts that was not yet confirmed, facts stay at 503 and players learn none, until the loss is accepted.

The check of the promises saw it once, in `world-old-store` 14110. A developer and a tester, both models, then reproduced the symptom with real processes. Nothing shows that the first run had no other cause.

## How it shows

One server of three is cut off with the store, and a put through it gets 503. It is killed, and the store comes back as an older copy. After its restart, all three say that the store has lost confirmed changes, though two of them hold every one.
In the tester's form, those two already gave facts from the old store, and stopped when the first returned: 3 runs of 3.

## Cause

A server notes on its disk how far it has read or written, and tells its peers. That position does not say whether the change was confirmed, so all must assume it.

## Why it stayed open

None of these was built. Each was judged by reading.

| Option | Why not |
| --- | --- |
| A witness notes a position only once it holds it | The writer holds its own change, and so does any server that has read it |
| Note only what a quorum is known to hold, in a second round | Players learn a change before it is confirmed. Their shards' logs then name its position, and the next leader doubts the store just the same. To go on would take a fact back from them |
| A server that has believed this run of the store ignores later news of earlier ones | That would mend the tester's form. But such news is the last guard wherever the quorum's rule has a hole, as in [`growth-outruns-witnesses`](growth-outruns-witnesses.md), and the other copy of a split store looks the same |
| Go on if too few servers can have been witnesses | That is the reasoning of void gaps, which [lost](void-gap-drops-confirmed.md) confirmed changes [twice](split-store-voids-facts.md). It needs a promise from each server that is asked, and the run of the noted change on every disk |

The stall costs an operator's word, and [no longer any confirmed change](doubt-bars-repair.md).

## Fix

A store is judged by the tip that shard 0 has logged, and no longer by what any server has read. The disks' notes count only after a salvage of that shard, where this stall can still happen. See [the decision](../decisions/facts-head.md).

## Tests

[The tester's script](../../testing/reproductions/unconfirmed-change-stalls-facts.py) must pass, and so must the simulator's story `facts`, which found this bug too.
