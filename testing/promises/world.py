"""Schedules that attack facts and events. `--world` gives any other schedule the same game and judges."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import ETCD, STORE, Cluster, within
from patches import patch_to, patching
from schedules import backup, crash, excusing, one, pause, put_back_old_store, schedule
from words import recovers, recovers_or_stalls, resume, resumes, stalls, store_health


@contextmanager
def unread(c: Cluster, seconds: float = 2) -> Iterator[None]:
    """Events pile up before the body, and are read only after it."""
    c.tell("stop-reading")
    pause(c, seconds)
    yield
    c.tell("read-again")
    pause(c, 3)


def accept_old_store(c: Cluster) -> None:
    if within(5, lambda: store_health(c) == "behind"):
        c.tell("loss", Text="accept-store-loss", Began=time.time())
        c.hold("O15", any(c.cli("accept-store-loss", "--yes")[0] == 0 for _ in range(3)), "accept-store-loss failed")
    recovers(c, "O15")


@schedule(world=True, saved="disk", shards=48)
def world_kept(c: Cluster) -> None:
    """Unread events must outlast the loss of every disk in turn, a stop of everything, a crash of everything, and a patch."""
    with excusing(c, "beyond", tail=5):
        with unread(c):
            for server in c.ids:
                crash(c, server, ["empty"])()
                pause(c, 0.5)
                recovers(c, "O6")
        with unread(c):
            c.stop(*c.ids)()
            recovers(c, "O2")
        with unread(c):
            c.kill(*c.ids, STORE)()
            stalls(c, "L2")
            resumes(c, "O2")
    with unread(c), patching(c, 2):
        patch_to(c, 2)


@schedule(world=True, shards=2)
def world_overflow(c: Cluster) -> None:
    """Nobody reads until the shards have dropped events, and a leader crashes. The gaps must count them all."""
    with excusing(c, "unread"), unread(c, 25), excusing(c, "single"):
        crash(c, one(c))()
        recovers(c, "T3", 10)
    with excusing(c, "unread"), unread(c, 20), excusing(c, "beyond", tail=5):
        c.stop(*c.ids)()
        recovers(c, "O2")


@schedule(world=True, shards=48)
def world_losses(c: Cluster) -> None:
    """Unread events meet an accepted loss and a restore. A restart follows each before anybody reads, and must not hide the gap."""
    with excusing(c, "beyond", tail=5):
        path = backup(c)
        for loss in c.rng.sample(["all", "most", "restore"], 3):
            with unread(c):
                if loss == "restore":
                    c.tell("loss", Text="restore", Began=time.time())
                    c.cli("restore", "--while-online", path)
                else:
                    c.kill(*c.ids[loss == "most" :], disk="empty")()
                recovers_or_stalls(c)
                c.stop(*c.ids)()
                recovers(c, "O2")


@schedule(world=True, servers=4, followers=2)
def world_without_store(c: Cluster) -> None:
    """While the store is away, every server in turn loses its disk, so the facts are only handed on. Then etcd is away."""
    with excusing(c, "beyond"):
        undo = c.rng.choice([c.kill, c.freeze])(STORE)
        for server in c.ids:
            crash(c, server, ["empty"])()
            pause(c, 1)
            recovers(c, "O14")
            pause(c, 0.01, 2)
        undo()
        recovers(c, "O14")
    pause(c, 6)
    with excusing(c, "single"):
        thaw = c.freeze(*ETCD)
        pause(c, 8)
        thaw()
        recovers(c, "O5")


@schedule(world=True, postgres=False)
def world_last_change(c: Cluster) -> None:
    """The store freezes or dies just after it has confirmed a change. No server fails, so every player must learn of it in time."""
    for freezes in [True, False] * 4:
        c.tell("await-wind")
        with excusing(c, "store", tail=2):
            undo = c.freeze(STORE) if freezes else c.kill(STORE)
            pause(c, 0.7, 2)
            undo()
        pause(c, 3)


@schedule(world=True, followers=2)
def world_old_store(c: Cluster) -> None:
    """The store goes back, and at first only a server that has just started can reach it. No confirmed fact may be lost."""
    for is_cut in c.rng.sample([False, True, True], 3):
        c.copy_disk(STORE)
        pause(c, 4)
        with excusing(c, "beyond"):
            fresh = one(c)
            mend = c.cut([it for it in c.ids if it != fresh] if is_cut else [c.spare], [STORE])
            revive = c.kill(fresh)
            put_back_old_store(c)
            revive()
            pause(c, 2, 6)
            mend()
            pause(c, 4)
            accept_old_store(c)
        pause(c, 5)


@schedule(world=True, saved="disk", servers=6, followers=2, store_online_every_ms=0)
def world_merge(c: Cluster) -> None:
    """Everything crashes, and the store loses its last moment. Servers start one by one, and the later copy is merged. No fact may be lost."""
    with excusing(c, "beyond", tail=5):
        c.copy_disk(STORE)
        time.sleep([0.1, 0.2, 2][c.seed % 3])
        c.kill(*c.ids)
        put_back_old_store(c)
        for server in c.rng.sample(c.ids, len(c.ids)):
            c.restart(server, "kept")
            pause(c, 2)
        resume(c)
        pause(c, 3)
        url, copy = c.serve_copy("later")
        time.sleep(2)
        c.hold("O15", within(10, lambda: c.configured("merge-store", "--from", url, "--yes") == 0), "merge-store failed")
        copy.terminate()
        c.hold("W1", within(10, lambda: all(map(c.has_facts, c.ids))), "the later copy is merged, and some server gives no facts")
        resumes(c, "O15")


@schedule(world=True, followers=2)
def world_forecasts(c: Cluster) -> None:
    """Leaders die while the wind changes. A fact that is dated 500 ms ahead must correct nobody even then."""
    for _ in range(10):
        with excusing(c, "single"), excusing(c, "crash"):
            revive = c.kill(one(c), silently=True)
            pause(c, 2)
            revive()
            recovers(c, "T3", 10)
        pause(c, 3)


@schedule(world=True, servers=4, followers=2)
def world_unconfirmed(c: Cluster) -> None:
    """One server alone reaches the store, so its players learn changes that cannot be confirmed. Then it dies, and the store loses them."""
    for _ in range(3):
        with excusing(c, "beyond", tail=5):
            alone = one(c)
            others = [it for it in c.ids if it != alone]
            mends = [c.cut(others, [STORE]), c.cut([alone], others, only="tcp")]
            c.copy_disk(STORE)
            pause(c, 2, 5)
            revive = c.kill(alone, disk="empty")
            put_back_old_store(c)
            for mend in mends:
                mend()
            pause(c, 4)
            revive()
            accept_old_store(c)
        pause(c, 6)
