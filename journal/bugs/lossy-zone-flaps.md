# `lossy-zone-flaps`: a lossy zone made shards move back and forth

Mended.

## How it showed

Among 20 simulated servers in three zones, one zone lost packets for a few seconds at a time. Some shard then changed its leader up to six times, and its placement was written 25 times, which breaks the simulator's limit on flapping.

```sh
surefoot-lab sim --servers 20 --story within --faults zone-lossy --seeds 7300000..7300040
```

We first suspected [the new gossip](../decisions/own-share.md), and were wrong: 3 of 24 seeds failed before that change, and 5 after it.

## Causes

- **Placement chased a moving target.** A zone's workers step aside, and come back, one by one over a second. Each such step redrew every copyset and changed the mean, and balance even gave shards to the zone's last fit workers.
- **One shard was passed from hand to hand.** The shard that had just arrived was often the only one with a light follower, since its followers were still the last leader's.
- **Each move cost five or six writes:** a new order of followers, the claim, the naming, each follower in turn, and their order again.

## What each change gave

These are the 40 seeds above, with one change at a time. The last two columns count the shards, after each fault, that came half-way to a limit.

| Change | Seeds that failed | Handovers | Writes proposed | 3 takeovers or more | 13 writes or more |
| --- | --- | --- | --- | --- | --- |
| None | 8 | 4,081 | 48,317 | 221 | 571 |
| **A.** Balance and tidying wait until the same workers have been fit for a second | 0 | 3,202 | 36,628 | 68 | 170 |
| **B.** Tidying changes both followers and their order at once | 2 | 3,986 | 43,271 | 173 | 387 |
| **C.** A handover does not reorder the followers | 4 | 3,891 | 45,246 | 157 | 447 |
| **D.** Balance prefers the shards that it has led longest | 5 | 3,959 | 46,930 | 143 | 508 |
| E. At the cap, a worker that still loses packets goes before one on probation | 6 | 4,074 | 48,055 | 224 | 588 |
| F. An unfit worker prefers takers in other zones | 8 | 3,962 | 46,660 | 211 | 486 |
| A to F | 0 | 3,114 | 30,288 | 54 | 64 |
| A to D, with [shards of the ideal size](../decisions/zones-at-peak.md#even-again) and [heirs that lead at once](../decisions/zones-at-peak.md#a-handover-waited-for-etcd) | 1 | 3,240 | 31,515 | 77 | 106 |
| The same with E and F | 1 | 3,299 | 31,717 | 87 | 108 |
| Without E and F, and **G:** balance leaves a shard with its new leader for 3 s | 0 | 3,095 | 31,034 | 38 | 80 |

A seed ends at its breach, so the rows with failures count too little. E and F looked like causes in a trace, gave nothing, and were dropped. D alone was not enough, since a preference does not help when there is only one choice.

What was left were followers that hopped from one unfit worker to the next. While the fleet is unsteady, a follower is now replaced only by a fit one in place of an unfit one.

G at first held for shards that had never moved, too. A new cluster's first balance then came 3 s late, which in two seeds of the story `shortage` was just as the shortage began, and broke T6.

## Cost

Balance begins a second later after a server has joined, and a shard that must move twice takes 3 s longer. Repairs and the moves of an unfit worker wait for nothing.

## Tests

`a_lossy_zone_of_a_large_cluster_moves_no_shard_back_and_forth` was expected to fail, and now passes with the same seeds. Seed 6090588 of the default story passes too.
With real servers, [a slow etcd](../decisions/zones-at-peak.md#a-stall-of-etcd-moved-shards) was another cause.
