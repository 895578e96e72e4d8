"""Schedules that attack rewinds and figures. Every other schedule judges figures too, and with `--world` rewinds."""

from collections.abc import Callable

from cluster import ETCD, STORE, VIEWS, Cluster
from packets import mangled
from schedules import crash, excusing, one, pause, schedule
from words import accept_loss, recovers, recovers_or_stalls


@schedule(world=True)
def views_restart(c: Cluster) -> None:
    """Each view server in turn dies, freezes or loses the servers, for less and for longer than its tiles take to move. Then both do."""
    faults = [c.kill, c.freeze, lambda *hosts: c.cut(hosts, c.ids)]
    for fault in c.rng.sample(faults, 3):
        for host in VIEWS:
            with excusing(c, "views"):
                undo = fault(host)
                pause(c, 0.05, 0.4, 0.8, 1.5, 2.5, 5)
                undo()
            pause(c, 1, 5)
        with excusing(c, "beyond"):
            undo = fault(*VIEWS)
            pause(c, 0.3, 1.5, 3)
            undo()
        pause(c, 5)


@schedule(world=True, followers=2)
def views_deposed(c: Cluster) -> None:
    """A leader is deposed while its players, the sources and the view servers still reach it. Others freeze and crash."""
    def depose(server: int) -> Callable[[], None]:
        return c.cut([server], [it for it in c.ids if it != server] + c.rng.choice([[], ETCD, [*ETCD, STORE]]))

    for fault in c.rng.sample([depose, depose, depose, c.freeze, lambda it: crash(c, it)], 5):
        with excusing(c, "single"):
            undo = fault(one(c))
            pause(c, 0.5, 1.5, 3, 5)
            undo()
            recovers(c, "T3", 10)
        pause(c, 8)


@schedule(world=True, servers=5, followers=1)
def views_loss(c: Cluster) -> None:
    """A loss is accepted while the absent servers, which hold the lost states, still feed the view servers or are about to thaw."""
    with excusing(c, "beyond"):
        for is_frozen in c.rng.sample([False, False, True], 3):
            pair = c.rng.sample(c.ids, 2)
            rest = [it for it in c.ids if it not in pair]
            undo = c.freeze(*pair) if is_frozen else c.cut(pair, rest + ETCD)
            pause(c, 1.5)
            accept_loss(c, via=rest)
            c.kill(c.rng.choice(VIEWS))()
            pause(c, 0.1, 3)
            undo()
            recovers_or_stalls(c)
            pause(c, 4)


@schedule(world=True, followers=2, view_budget=9000)
def views_default_budget(c: Cluster) -> None:
    """The default does not suffice for this game, so N2 is not judged. All else is, while packets are mangled."""
    mangled(c)
