"""Schedules in which a whole zone fails: its servers, and the member of etcd that leads. The store is in no zone."""

import time
from collections.abc import Callable

from cluster import ETCD, PLAYERS, RELAYS, STORE, Cluster
from schedules import crash, excusing, one, one_at_a_time, pause, schedule
from words import recovers

Undo = Callable[[], object]
in_zones = schedule(servers=6, zones=3)


def strike(c: Cluster, fault: Callable[[list[int], list[int]], Undo]) -> None:
    """`fault` is given the hosts of the zone, and those outside it. A server's crash must be a single fault afterwards."""
    for seconds in 1, 10:
        zone = ETCD.index(c.etcd_leader())
        inside = [ETCD[zone], *(it for it in c.ids if it % 3 == zone)]
        outside = [it for it in [*c.ids, *ETCD, STORE] if it not in inside] + c.rng.choice([[], [PLAYERS, *RELAYS]])
        with excusing(c, "single"):
            undo = fault(inside, outside)
            pause(c, seconds)
            undo()
            recovers(c, "Z1")
        pause(c, 5)
    one_at_a_time(c, 1, lambda: crash(c, one(c)))


@in_zones
def zone_dies(c: Cluster) -> None:
    """Its servers lose their disks. They may have been cut off from the others' just before, and still have reached etcd."""
    def die(inside: list[int], outside: list[int]) -> Undo:
        mend = c.cut(inside, [it for it in outside if it in c.ids], only="udp")
        time.sleep(c.rng.choice([0, 0.5]))
        revivals = [c.kill(*inside[1:], disk="empty", silently=True), c.kill(inside[0], silently=True)]
        return lambda: [it() for it in [mend, *reversed(revivals)]]

    strike(c, die)


@in_zones
def zone_cut(c: Cluster) -> None:
    strike(c, c.cut)


@in_zones
def zone_deaf(c: Cluster) -> None:
    strike(c, lambda inside, outside: c.cut(outside, inside, both_ways=False))


@in_zones
def zone_mute(c: Cluster) -> None:
    strike(c, lambda inside, outside: c.cut(inside, outside, both_ways=False))


@in_zones
def zone_lossy(c: Cluster) -> None:
    strike(c, lambda inside, outside: c.cut(inside, outside, loss=c.rng.choice([10, 30, 30, 70])))


@in_zones
def zone_flaps(c: Cluster) -> None:
    def flap(inside: list[int], outside: list[int]) -> Undo:
        for _ in range(5):
            mend = c.cut(inside, outside)
            pause(c, 0.3, 1)
            mend()
            pause(c, 0.5, 2)
        return lambda: None

    strike(c, flap)
