"""With three followers and five equal zones, some shards keep two replicas in one zone, for good.

docs/operate/zones.md says: "With four zones or more, each replica has a zone of its own." The control has four zones.
It depends on the order in which followers were chosen, so the script looks again after each of three restarts.
"""
import time

from kit import Cluster, main, need, within


def run(control):
    zones = dict(enumerate("aabbccdd" if control else "aabbccddee", 1))
    c = Cluster({it: {"zone": zone} for it, zone in zones.items()}, {"node.followers": 3, "cluster.shards": 128}, etcd=[101])
    need("protected shards", within(30, c.is_protected, 0.5))

    def crowded():
        shards = need("a status", c.status()["shards"])
        return [it["id"] for it in shards if len({zones[m["server"]] for m in [it["leader"], *it["followers"]]}) < 4]

    def is_settled():
        before = c.placements()
        time.sleep(4)
        return c.placements() == before and c.is_protected()

    for nth in range(4):
        if nth:
            c.stop(nth), c.start(nth), time.sleep(2)
        need("a cluster that settles", within(30, is_settled))
        if crowded() and not within(15, lambda: not crowded(), 1):
            return [f"after {nth} restarts, {len(crowded())} of 128 shards have two replicas in one zone, and they stay there"]
    return []


main(run)
