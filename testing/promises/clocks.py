"""Schedules in which one server's wall clock is wrong, or steps. It is outvoted, so the judge excuses nothing for it."""

import time

from cluster import Cluster
from schedules import anyone, excusing, one_at_a_time, pause, schedule
from words import recovers

START_OF_2026 = 1_767_225_600
OFFSETS_S = [0.9, -0.9, 10, -10, 60, -60, 3_600, -3_600, 86_400, 20 * 365 * 86_400]


def restart_with_clock(c: Cluster, server: int, offset_s: float) -> None:
    c.set_clock(server, offset_s)
    one_at_a_time(c, 1, lambda: c.stop(server))


def hold_eras(c: Cluster) -> None:
    era = max((int(it["era"]) for server in c.awake() for it in c.status(server).get("shards", [])), default=None)
    c.hold("X11", era is not None and START_OF_2026 + era < time.time() + 5, f"the latest era, {era}, is not of today")


@schedule()
def clock_steps(c: Cluster) -> None:
    server = anyone(c)
    restart_with_clock(c, server, 0)
    for offset_s in [*c.rng.sample(OFFSETS_S, len(OFFSETS_S)), 0]:
        c.set_clock(server, offset_s)
        pause(c, 2, 5)


@schedule(servers=3, followers=2)
def clock_ties(c: Cluster) -> None:
    """While another server restarts, the wrong clock is one of two."""
    for offset_s in 60, c.rng.choice(OFFSETS_S):
        wrong, other = c.rng.sample(c.ids, 2)
        restart_with_clock(c, wrong, offset_s)
        with excusing(c, "single"):
            revive = c.stop(other)
            pause(c, 8)
            revive()
            recovers(c, "T3", 10)
        c.set_clock(wrong, 0)
        pause(c, 6)


@schedule()
def clock_at_start(c: Cluster) -> None:
    """All servers stop in order, and start with one wrong clock among them."""
    with excusing(c, "beyond"):
        for offset_s in c.rng.sample(OFFSETS_S, 6):
            wrong = anyone(c)
            c.stop(*c.ids)
            c.set_clock(wrong, offset_s)
            for server in c.rng.sample(c.ids, len(c.ids)):
                c.restart(server, "kept")
                pause(c, 0.01, 0.1, 1)
            recovers(c, "O2")
            hold_eras(c)
            pause(c, 3)
            c.set_clock(wrong, 0)
