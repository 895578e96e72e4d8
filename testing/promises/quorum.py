"""Schedules that attack the quorum of the lease, once servers have been replaced under new IDs."""

import time

from cluster import ETCD, Cluster, within
from schedules import excusing, pause, schedule
from words import accept_loss, is_in_doubt, recovers, recovers_or_stalls


def rename(c: Cluster, host: int) -> None:
    """A server dies with its disk, and is never retired. Its machine comes back under a new ID."""
    revive = c.kill(host, disk="empty")
    time.sleep(4)
    c.names[host] = max(c.names.values()) + 1
    revive()
    recovers(c, "O9")


def retire_the_dead(c: Cluster) -> None:
    for name in {it["id"] for it in within(10, c.status)["servers"]} - {c.names[it] for it in c.ids}:
        c.cli("retire", name)


@schedule(servers=3, followers=2)
def renamed(c: Cluster) -> None:
    """Most members are dead and replaced. Play must go on without etcd all the same."""
    with excusing(c, "beyond"):
        for host in [*c.ids, c.ids[0]]:
            rename(c, host)
    pause(c, 12)
    with excusing(c, "single"):
        undo = c.rng.choice([lambda: c.freeze(*ETCD), lambda: c.cut(ETCD, c.ids)])()
        pause(c, 7)
        undo()
        pause(c, 3)
    with excusing(c, "beyond"):
        if not within(3, lambda: not is_in_doubt(c)):  # The dead cannot vouch.
            began = time.time()
            c.cli("resume", "--yes", "--absent-are-stopped")
            c.tell("era", Text="resume", Began=began, At=time.time() + 5)
        recovers(c, "O5")


@schedule(servers=5, followers=1, shards=48)
def islands(c: Cluster) -> None:
    """A server is replaced under a new ID while it still runs. It then sides with two that are cut off, and the other three accept a loss.

    They do so again once the dead are retired, which lowers the quorum.
    """
    with excusing(c, "beyond"):
        for host in c.rng.sample(c.ids, c.seed % 3):
            rename(c, host)
        old = c.rng.choice(c.ids)
        lonely = c.cut([old], [*c.ids, c.spare, *ETCD])
        time.sleep(5)
        c.names[old] = max(c.names.values()) + 1  # Only its replacement starts under that.
        c.replace(old)
        recovers(c, "O9")
        pause(c, 6)
        for has_old in True, False:
            shard = c.rng.choice(c.status()["shards"])
            pair = [it for it in c.ids if c.names[it] in (shard["leader"]["server"], shard["followers"][0]["server"])]
            rest = [it for it in c.ids if it not in pair]
            undo = c.cut([old, *pair], rest + ETCD)
            if has_old:
                lonely()
            pause(c, 3)
            accept_loss(c, via=rest)
            pause(c, 5)
            c.kill(old)
            undo()
            recovers_or_stalls(c)
            retire_the_dead(c)
            pause(c, 3)


@schedule(servers=3, followers=2)
def outgrown(c: Cluster) -> None:
    """Two servers of three are cut off and play on. The cluster grows to five, and their IDs start elsewhere. They still need only each other."""
    with excusing(c, "beyond"):
        last, *pair = c.rng.sample(c.ids, 3)
        undo = c.cut(pair, [last, 4, 5, 6, 7, *ETCD])
        pause(c, 3)
        for host in 6, 7:
            c.ids.append(host)
            c.names[host] = host
            c.start(host)
        for host, c.spare in zip(pair, [4, 5]):
            c.replace(host)
        pause(c, 8)
        c.hold("O8", accept_loss(c, via=[last])[0] != 0, "a loss was accepted, though the absent were a quorum when they were cut off")
        pause(c, 5)
        c.kill(*pair)
        undo()
        accept_loss(c, "--absent-are-stopped")
        recovers_or_stalls(c)
