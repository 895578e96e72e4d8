# A lossy zone makes the shards of a large cluster move back and forth

**Open.** `a_lossy_zone_of_a_large_cluster_moves_no_shard_back_and_forth` in `testing/sim/tests/seeds.rs` is expected to fail.

Among 20 servers in three zones, one zone loses packets for a few seconds at a time. Some shard then changes its leader up to six times, and its placement is written 25 times, which breaks the simulator's limit on flapping.
No seed showed a wrong or lost state, though each ends at that breach.

```sh
surefoot-lab sim --servers 20 --story within --faults zone-lossy --seeds 7300000..7300024
```

We first suspected [the new gossip](own-share.md). But 3 of these seeds failed before that change, and 5 after it, with 27,019 and 27,052 writes proposed.

The cause has not been traced. In the one shard whose history we read, most writes replaced or reordered a follower, often within 100 ms of the last. So look first at how copysets are redrawn while many workers step aside and return.

With nine real servers on busy cores, and etcd's leader in the lossy zone, etcd stalled for 6 s and 60 shards moved needlessly. That has no test of its own.
