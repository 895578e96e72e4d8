"""Schedules in which the fleet shrinks and grows, or loses two servers at once."""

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
