"""Schedules with three followers, in which two servers crash while shards are handed over or repaired: Z2."""

import time
from collections.abc import Callable

from cluster import Cluster, within
from mixes import gap, span
from schedules import anyone, excusing, one, pause, schedule
from words import recovers

Undo = Callable[[], object]


def crash_two(c: Cluster, first: int, promise: str, spared: int = 0) -> Undo:
    """That server crashes with its disk, and a moment later another of one of its shards. All must then be led by the living."""
    shards = [[m["server"] for m in [it["leader"], *it["followers"]]] for it in c.status().get("shards", []) if it["leader"]]
    second = c.rng.choice([it for shard in shards if first in shard for it in shard if it not in (first, spared)] or [it for it in c.awake() if it not in (first, spared)])
    c.await_change(0.3)
    revivals = [c.kill(first, disk="empty", silently=c.rng.random() < 0.3)]
    if c.rng.random() < 0.6:
        gap(c, 0.6)
    revivals.append(c.kill(second, disk="empty"))
    is_led = within(5, lambda: not {first, second} & set(c.known_leaders()) and set(c.health()) <= {"protected", "unprotected"})
    c.hold(promise, is_led, f"5 s after the crashes of {first} and {second}, the shards are {c.health()}")
    return lambda: [it() for it in revivals]


@schedule(servers=6, followers=3)
def two_crashes_in_a_drain(c: Cluster) -> None:
    for _ in range(6):
        with excusing(c, "single"):
            drained = one(c)
            end = c.drain(drained)
            c.await_change(2)
            revive = crash_two(c, c.rng.choice([drained, anyone(c)]), "Z2")
            revive()
            pause(c, 1)
            recovers(c, "Z2", 10)
            end()
            pause(c, 1)
            recovers(c, "Z2", 10)
        pause(c, 2)


@schedule(servers=5, followers=3)
def two_crashes_in_a_return(c: Cluster) -> None:
    """A server returns on an empty disk, and is sent replicas and shards behind a narrow link. The cluster was protected without it."""
    for _ in range(6):
        with excusing(c, "single"):
            back = one(c)
            revive = c.kill(back, disk="empty")
            pause(c, 1)
            recovers(c, "Z2", 10)
            widen = c.throttle(back, c.rng.choice([20_000, 1_000_000]), 50)
            revive()
            within(5, lambda it=back: it in c.known_leaders())
            time.sleep(span(c, 0.001, 0.5))
            revive = crash_two(c, c.rng.choice([back, anyone(c)]), "Z2")
            widen()
            revive()
            pause(c, 1)
            recovers(c, "Z2", 10)
        pause(c, 2)


@schedule(servers=6, followers=3)
def two_crashes_in_a_stop(c: Cluster) -> None:
    """Two others crash while a server hands its shards and its replicas over to leave."""
    for _ in range(6):
        with excusing(c, "single"):
            leaving, first = c.rng.sample(c.ids, 2)
            revivals: list[Undo] = []
            revivals.append(c.stop(leaving, once_sent=lambda to=revivals, a=first, b=leaving: to.append(crash_two(c, a, "Z2", b))))
            for it in revivals:
                it()
            pause(c, 1)
            recovers(c, "Z2", 10)
        pause(c, 2)


@schedule(servers=6, followers=3)
def two_crashes_in_a_repair(c: Cluster) -> None:
    """A server freezes, or is cut off, for long enough to be replaced. It and another then crash, in the middle of the repair."""
    for _ in range(7):
        with excusing(c, "single"):
            away = one(c)
            undo = c.rng.choice([c.freeze, lambda it: c.cut([it], c.ids)])(away)
            time.sleep(0.25)
            gap(c, 0.5)
            revive = crash_two(c, away, "Z2")
            undo()
            revive()
            pause(c, 1)
            recovers(c, "Z2", 10)
        pause(c, 2)
