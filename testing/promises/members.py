"""Schedules in which the fleet shrinks and grows, or loses two servers at once."""

from collections.abc import Callable
from functools import partial

from cluster import ETCD, Cluster
from schedules import crash, excusing, one, pause, schedule
from words import recovers


@schedule(servers=6, followers=2)
def scale(c: Cluster) -> None:
    """Servers leave, and return on any disk. Meanwhile neither etcd's absence, nor its restart, nor a crash needs them or an operator."""
    for count in c.rng.sample([2, 3, 3], 3):
        leaving = c.rng.sample(c.ids, count)
        with excusing(c, "single"):
            c.stop(*leaving, gap=c.rng.choice([0, 0.3, 2]))
            recovers(c, "O27", 10)
        pause(c, 3)
        with excusing(c, "single"):
            undo = c.rng.choice([c.kill, c.freeze])(*ETCD)
            pause(c, 5)
            undo()
            pause(c, 2)
            recovers(c, "O27", 10)
        pause(c, 2)
        with excusing(c, "single"):
            revive = crash(c, one(c))
            pause(c, 0.1, 2)
            revive()
            recovers(c, "T3", 10)
            for server in leaving:
                c.restart(server, c.rng.choice(["kept", "old", "empty"]))
            pause(c, 1)
            recovers(c, "O27", 10)
        pause(c, 5)


@schedule(servers=6, followers=3)
def two_crashes(c: Cluster) -> None:
    """With three followers, any two servers may crash at once, and T3 holds."""
    for _ in range(5):
        with excusing(c, "single"):
            revive = c.kill(*c.rng.sample(c.ids, 2), disk=c.rng.choice(["kept", "empty"]), silently=c.rng.random() < 0.5)
            pause(c, 0.1, 1, 4)
            revive()
            recovers(c, "O28", 10)
        pause(c, 8)


def sharing_a_shard(c: Cluster) -> list[int]:
    """A shard's leader and one of its followers, or two of its followers."""
    shard = c.rng.choice(c.status()["shards"])
    return [it["server"] for it in [c.rng.choice([shard["leader"], shard["leader"], shard["followers"][0]]), c.rng.choice(shard["followers"][1:])]]


@schedule(servers=6, followers=3)
def two_crashes_apart(c: Cluster) -> None:
    """The second crash comes in the takeover or the repair after the first. Some take etcd's leader with them. Both stay away until all is protected."""
    for _ in range(5):
        with excusing(c, "single"):
            first, second = sharing_a_shard(c)
            undo = [c.kill(c.etcd_leader())] if c.rng.random() < 0.3 else []
            undo.append(crash(c, first))
            for _ in range(c.rng.randint(0, 3)):
                c.await_change(0.5)
            undo.append(c.freeze(second) if c.rng.random() < 0.25 else crash(c, second))
            pause(c, 1)
            recovers(c, "Z2", 9)
            for it in undo:
                it()
            pause(c, 1)
            recovers(c, "Z2", 10)
        pause(c, 6)


@schedule(servers=6, zones=3, followers=3)
def two_crashes_in_zones(c: Cluster) -> None:
    two_crashes(c)


@schedule(servers=7, followers=3)
def two_crashes_in_scaling(c: Cluster) -> None:
    """Two servers crash just as two others have left, and again just as those return."""
    for _ in range(3):
        with excusing(c, "single"):
            leaving = c.rng.sample(c.ids, 2)
            c.stop(*leaving, gap=c.rng.choice([0, 0.3]))
            for returning in leaving[:0], leaving:
                recovers(c, "O27", 10)
                pair = sharing_a_shard(c)
                for server in returning:
                    c.restart(server, c.rng.choice(["kept", "old", "empty"]))
                    c.await_change(1)
                revive = c.kill(*pair, disk="empty", silently=c.rng.random() < 0.5)
                pause(c, 1, 3)
                revive()
                pause(c, 1)
                recovers(c, "Z2", 10)
                pause(c, 4)
        pause(c, 4)


@schedule(servers=6, followers=2)
def scale_with_a_crash(c: Cluster) -> None:
    """One server crashes while two others hand their shards over to leave, and another while they take them back."""
    undo: list[Callable[[], object]] = []

    def strike(victim: int) -> None:
        c.await_change(1)
        undo.append(c.kill(victim, disk="empty"))

    for _ in range(3):
        with excusing(c, "single"):
            victim, *leaving = c.rng.sample(c.ids, 3)
            c.stop(*leaving, once_sent=partial(strike, victim))
            pause(c, 1)
            undo.pop()()
            pause(c, 1)
            recovers(c, "O27", 10)
            pause(c, 6)
            victim = c.rng.choice(c.awake())
            for server in leaving:
                c.restart(server, c.rng.choice(["kept", "old", "empty"]))
            pause(c, 0.5, 1.5)
            strike(victim)
            pause(c, 1, 3)
            undo.pop()()
            pause(c, 1)
            recovers(c, "O27", 10)
        pause(c, 8)
