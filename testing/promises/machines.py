"""Schedules in which machines are slow and not dead, or all are short of something: T4, T6, T7 and T8."""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import RELAYS, VIEWS, Cluster, NotReached, sh
from schedules import anyone, crash, excusing, one, pause, schedule
from words import recovers

Undo = Callable[[], object]

timed = schedule(servers=5, workers=1, followers=2, shards=24, saved="memory", cast={"steady": 60, "churning": 8, "spraying": 4})


@contextmanager
def demanding(c: Cluster, kind: str, **fields: object) -> Iterator[None]:
    """Tells the judge what must hold during the body: see players/timeliness.go."""
    began = time.time()
    yield
    c.tell(kind, Began=began, At=time.time(), **fields)


def pulse(begin: Callable[[], Undo], on_s: float, off_s: float) -> Undo:
    """Makes a fault and undoes it, over and over."""
    done = threading.Event()

    def work() -> None:
        while not done.wait(off_s):
            undo = begin()
            time.sleep(on_s)
            undo()

    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return lambda: (done.set(), thread.join())  # type: ignore[func-returns-value]


def stall(c: Cluster, servers: list[int], stopped_ms: float, running_ms: float) -> Undo:
    c.say(f"{servers} stop for {stopped_ms:.1f} ms, and run for {running_ms:.1f}, in turn")
    return pulse(lambda: c.freeze(*servers, quietly=True), stopped_ms / 1000, running_ms / 1000)


def pin(pid: int | str, cores: set[int]) -> None:
    with suppress(OSError):  # A process may end meanwhile.
        for task in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(task), cores)


def hog(c: Cluster, server: int, hogs: int) -> Undo:
    """Confines a server to one core, beside processes that spin. The rest of the run, which is all that /proc shows, keeps off that core."""
    cores = os.sched_getaffinity(0)
    if len(cores) < 3:
        raise NotReached("a hog needs three cores")
    c.say(f"{server} shares a core with {hogs} hogs")
    for pid in filter(str.isdigit, os.listdir("/proc")):
        pin(pid, cores - {max(cores)})
    spinning = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(hogs)]
    for process in [c.nodes[server], *spinning]:
        pin(process.pid, {max(cores)})

    def undo() -> None:
        for process in spinning:
            process.kill()
        for pid in filter(str.isdigit, os.listdir("/proc")):
            pin(pid, cores)

    return undo


def jitter(c: Cluster, server: int) -> Undo:
    """Holds up all that is sent to a server for about 50 ms, a few times a second. Few kernels have netem."""
    def hold() -> Undo:
        sh(f"tc qdisc replace dev host{server} root tbf rate 64kbit burst 2k limit 4m")
        return lambda: sh(f"tc qdisc replace dev host{server} root tbf rate 10gbit burst 64k limit 4m")

    c.say(f"the link to {server} jitters")
    return pulse(hold, 0.05, 0.15)


def is_left(c: Cluster, fault: Callable[[int], Undo]) -> None:
    """Within 10 s of a machine's going bad, every server that leads players must be on time. So must all as it takes them back."""
    with excusing(c, "single", tail=0), demanding(c, "bad"):
        undo = fault(one(c))
        time.sleep(10)
        with demanding(c, "punctual", Text="T7"):
            time.sleep(8)
        c.say(f"the leaders are {c.known_leaders()}")
        undo()
        with demanding(c, "punctual", Text="T7"):
            time.sleep(15)
        recovers(c, "T7", 10)


@timed
def bad_stalls(c: Cluster) -> None:
    """A server stalls again and again. The seed's remainder says for how long."""
    shapes = [(120, 380), (30, 100), (60, 10), (120, 10), (30, 30), (200, 1000)]
    is_left(c, lambda server: stall(c, [server], *shapes[c.seed % len(shapes)]))


@timed
def bad_core(c: Cluster) -> None:
    is_left(c, lambda server: hog(c, server, [24, 8, 3][c.seed % 3]))


@timed
def bad_link(c: Cluster) -> None:
    is_left(c, lambda server: jitter(c, server))


@timed
def bad_alike(c: Cluster) -> None:
    """All servers stall alike, so no shard may move."""
    def leaders() -> list[int]:
        return [it["leader"]["server"] for it in c.status(c.ids[0])["shards"]]

    before = leaders()
    with excusing(c, "single"):
        undo = stall(c, c.ids, 40, 200)
        for _ in range(20):
            time.sleep(1)
            if not c.hold("T7", leaders() == before, f"all were late alike, and the leaders went from {before} to {leaders()}"):
                break
        undo()


@schedule(servers=5, followers=2)
def bad_and_dead(c: Cluster) -> None:
    """A slow server dies as it hands its shards over. Another stays slow through a storm and a crash, and one of its heirs dies early."""
    with excusing(c, "single"):
        slow = one(c)
        undo = stall(c, [slow], 60, 10)
        c.await_change(5)
        undo()
        c.kill(slow, disk="old")()
        recovers(c, "T3", 10)
    pause(c, 10)
    for storm, wait, kind in (200, 10, "single"), (0, 1.5, "beyond"):
        with excusing(c, kind):
            slow = one(c)
            undo = stall(c, [slow], *c.rng.choice([(60, 10), (120, 10), (235, 15)]))
            c.tell("storm", Number=storm)
            time.sleep(wait)
            revive = crash(c, c.rng.choice([it for it in c.ids if it != slow]))
            pause(c, 3)
            undo()
            revive()
            recovers(c, "T3", 10)
        pause(c, 8)


@timed
def bystanders(c: Cluster) -> None:
    """A server dies or freezes. The others' players must stay on time, and its own must be so again from 3 s on."""
    for fault in c.kill, c.freeze, lambda it: c.kill(it, silently=True):
        victim = anyone(c)
        with excusing(c, "single"):
            with demanding(c, "punctual", Text="T4", Host=victim):
                undo = fault(victim)
                time.sleep(3)
            with demanding(c, "punctual", Text="T3"):
                recovers(c, "T3", 7)
                time.sleep(4)
            undo()
            recovers(c, "T3", 10)
        pause(c, 4)


def rates(c: Cluster, count: Callable[[int], float]) -> dict[int, float]:
    """By how much a count of each server's grows in a second."""
    began, before = time.time(), {it: count(it) for it in c.ids}
    time.sleep(4)
    return {it: (count(it) - before[it]) / (time.time() - began) for it in c.ids}


def runs_short(c: Cluster, measure: Callable[[], Callable[[float], Undo]]) -> None:
    """Every server has a part of its need, and then less. `measure` gives the fault that leaves each that part."""
    c.kill(*VIEWS, *RELAYS)  # Their needs do not fall with the players' time.
    pause(c, 2)
    cut_to = measure()
    with excusing(c, "single"), excusing(c, "shortage"):
        undo = cut_to(0.75)
        time.sleep(12)
        undo()
    time.sleep(3)
    with demanding(c, "punctual", Text="T6"):
        time.sleep(3)
    for percent in [50, 12, 25][c.seed % 3 :][:2]:
        with excusing(c, "beyond", tail=5), demanding(c, "deep"):
            undo = cut_to(percent / 100)
            time.sleep(5)
            with demanding(c, "scarce", Number=percent):
                time.sleep(15)
            undo()
            time.sleep(5)
        with demanding(c, "punctual", Text="T8"):
            time.sleep(4)
        recovers(c, "T8", 5)


@schedule(servers=3, workers=1, followers=2, shards=12, saved="memory", replies="delta", cast={"reference": 90, "steady": 6})
def short_of_network(c: Cluster) -> None:
    """What each server may send, or with an even seed receive, passes a queue of 100 ms."""
    def measure() -> Callable[[float], Undo]:
        def crossed(server: int) -> float:
            line = next(it for it in Path("/proc/net/dev").read_text().splitlines() if f"host{server}:" in it)
            return int(line.split()[1 if c.seed % 2 else 9])

        def shape(server: int, how: str) -> None:
            sh(f"nsenter -t {c.hosts[server]} -n tc qdisc replace dev eth0 root tbf {how}" if c.seed % 2 else f"tc qdisc replace dev host{server} root tbf {how}")

        def lift() -> None:
            for server in c.ids:
                shape(server, "rate 10gbit burst 4m latency 1s")

        def cut_to(part: float) -> Undo:
            c.say(f"each has {part:.0%} of {[round(it) for it in needs.values()]} bytes a second")
            for server, need in needs.items():
                shape(server, f"rate {need * part * 8:.0f}bit burst 4k latency 100ms")
            return lift

        needs = rates(c, crossed)
        return cut_to

    runs_short(c, measure)


@schedule(servers=3, workers=1, followers=2, shards=12, saved="memory", replies="delta", rounds=15000, cast={"reference": 54, "steady": 6})
def short_of_cpu(c: Cluster) -> None:
    """Steps are dear, and the servers are stopped for all but a part of every 40 ms. That needs a core for each."""
    def measure() -> Callable[[float], Undo]:
        def busy_s(server: int) -> float:
            return sum(int(it.read_text().split()[0]) for it in Path(f"/proc/{c.nodes[server].pid}/task").glob("*/schedstat")) / 1e9

        def cut_to(part: float) -> Undo:
            undos = [stall(c, [server], 40 * (1 - need * part), 40 * need * part) for server, need in needs.items()]
            return lambda: [it() for it in undos]

        needs = rates(c, busy_s)
        c.say(f"they need {[round(it, 2) for it in needs.values()]} of a core")
        return cut_to

    runs_short(c, measure)


@schedule(servers=5, workers=1, followers=3, rounds=4000)
def short_and_dead(c: Cluster) -> None:
    """Two servers crash while all are far short of CPU or network. That may cost any time, but no move, and needs no operator."""
    def narrow() -> Undo:
        undos = [c.throttle(it, 1500, 200) for it in c.ids]
        return lambda: [it() for it in undos]

    for shortage in c.rng.sample([lambda: stall(c, c.ids, 38, 2), lambda: stall(c, c.ids, 150, 10), narrow], 3):
        with excusing(c, "beyond", tail=5):
            undo = shortage()
            pause(c, 3, 6)
            revive = c.kill(*c.rng.sample(c.ids, 2), disk="empty", silently=c.rng.random() < 0.5)
            pause(c, 1, 4)
            revive()
            pause(c, 3)
            undo()
            recovers(c, "Z2", 15)
        pause(c, 8)
