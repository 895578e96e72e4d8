"""One zone of three is cut off for two seconds, five times, each time once all shards are protected again. Within a minute of its
last return, every shard must be protected. The control has one cut. It takes a little under three minutes.

It shows only in some runs.
"""
import time

from kit import ETCD, Cluster, main, need, within


def run(control):
    c = Cluster({1: {"zone": "a"}, 2: {"zone": "b"}, 3: {"zone": "c"}}, {"cluster.shards": 12}, etcd=ETCD[:1])
    need("a protected cluster", within(30, c.is_protected))
    for _ in range(1 if control else 5):
        mend = c.cut([3], [1, 2])
        time.sleep(2), mend()
        if not within(63, c.is_protected, 0.3):
            return [f"63 s after the zone's return, the shards are {c.health(1)} and the servers {c.conditions(1)}"]
        c.say("protected")
    return c.wrongs()


main(run)
