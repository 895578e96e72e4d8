"""Schedules for eras that are no loss, and for what a system cannot know."""

import time

from cluster import ETCD, RELAYS, STORE, VIEWS, Cluster, NotReached, within
from schedules import crash, excusing, one, one_at_a_time, pause, schedule
from words import accept_loss, is_in_doubt, recovers, recovers_or_stalls, resume, stalls


@schedule(saved="disk")
def resume_all(c: Cluster) -> None:
    """Every server crashes, again and again. Each time all shards must stall, and lose nothing by `resume`."""
    with excusing(c, "beyond", tail=5):
        for _ in range(3):
            c.kill(*c.ids, *c.rng.choice([[], [STORE], ETCD, [STORE, *ETCD]]))()
            stalls(c, "L2")
            c.hold("L2", c.cli("resume")[0] != 0 and c.cli("status")[0] == 3, "`resume` acted without --yes")
            c.hold("O2", resume(c), "`resume` failed, with every disk present")
            recovers(c, "O2")
            pause(c, 0.1, 1, 4)
    pause(c, 8)
    one_at_a_time(c, 1, lambda: crash(c, one(c)))


@schedule()
def loss_then_restart(c: Cluster) -> None:
    """Restarts of everything follow a loss. Whoever was away must still be told, and whoever has played since must not."""
    with excusing(c, "beyond", tail=5):
        c.stop(*c.ids)()
        recovers(c, "O2")
        pause(c, 2)
        c.kill(*c.ids, disk=c.rng.choice(["kept", "empty"]))()
        stalls(c, "L2")
        accept_loss(c)
        recovers(c, "O8")
        for _ in range(2):
            pause(c, 4)
            c.stop(*c.ids)()
            recovers(c, "O2")


@schedule(saved="disk")
def false_resume(c: Cluster) -> None:
    """The operator resumes from old disks. No tick may be used twice, and exactly those who had confirmed more must learn of it."""
    with excusing(c, "beyond", tail=5):
        thaw = c.freeze(*c.ids, STORE)
        for host in [*c.ids, STORE]:
            c.copy_disk(host)
        thaw()
        pause(c, 0.3, 2)
        revive = c.kill(*c.ids, STORE, disk="old")
        c.tell("swap")
        revive()
        stalls(c, "L2")
        c.tell("loss", Text="put-back", Began=time.time())
        resume(c)
        recovers_or_stalls(c)


@schedule()
def whole_site(c: Cluster) -> None:
    """Sealed disks, etcd and the store all go back to one moment. The cluster must start by itself, and use no tick twice."""
    everything = [*ETCD, STORE, *c.ids]
    with excusing(c, "beyond", tail=5):
        for disk in "kept", "old":
            c.stop(*c.ids)
            revive = c.kill(*everything, *RELAYS, *VIEWS)
            for host in everything:
                if disk == "kept":
                    c.copy_disk(host)
                else:
                    c.tell("loss", Text="put-back", Began=time.time())
                    c.tell("swap")
                    c.restart(host, disk)
            revive()
            recovers(c, "O2")
            pause(c, 5)


@schedule(servers=5, followers=2)
def etcd_in_doubt(c: Cluster) -> None:
    """All of etcd restarts while a server is down. Play must go on, and `resume` must vouch for etcd with no loss. A crash follows."""
    with excusing(c, "single"):
        absent = one(c)
        c.kill(absent)
        time.sleep(10)
        c.kill(*ETCD)()
        c.hold("L3", within(10, lambda: is_in_doubt(c)), "etcd is believed, though a member that cannot vouch is missing")
        pause(c, 5)
        c.hold("L3", is_in_doubt(c), "etcd came to be believed with no word")
    with excusing(c, "beyond"):
        c.hold("L3", resume(c), "`resume` did not vouch")
        recovers(c, "L3")
        c.restart(absent, "kept")
        recovers(c, "O7")
    pause(c, 8)
    one_at_a_time(c, 1, lambda: crash(c, one(c)))


@schedule(servers=4, followers=2)
def unseen_restore(c: Cluster) -> None:
    """One server is cut off while the others go on. They lose their disks, and etcd goes back to when it led. It must not lead again unasked.

    With an odd seed the store is away too, so that nobody is left who could object.
    """
    with excusing(c, "beyond", tail=5):
        survivor = one(c)
        others = [it for it in c.ids if it != survivor]
        thaw = c.freeze(*ETCD)
        for member in ETCD:
            c.copy_disk(member)
        mend = c.cut([survivor], [*others, *ETCD, STORE])
        thaw()
        pause(c, 6)
        wake = c.freeze(*[STORE] * (c.seed % 2))
        revive = c.kill(*others, disk="empty")
        c.kill(*ETCD, disk="old")()
        mend()
        revive()
        time.sleep(8)
        c.hold("L3", c.cli("status")[0] == 3, "shards are served on a restored etcd")
        wake()
        time.sleep(3)
        c.hold("L3", accept_loss(c)[0] == 0, "accept-loss failed")
        c.kill(*RELAYS)()
        recovers_or_stalls(c)


@schedule(servers=4, followers=2)
def unheard_writes(c: Cluster) -> None:
    """As `unseen_restore`, but the survivor has written to etcd since the copy, and heard no answer. Every shard must begin the operator's era.

    With an even seed those are claims, of which only the old leader has told it. With an odd one they are new followers too.
    """
    with excusing(c, "beyond", tail=5):
        survivor, other = c.rng.sample(c.ids, 2)
        others = [it for it in c.ids if it != survivor]
        thaw = c.freeze(*ETCD)
        for member in ETCD:
            c.copy_disk(member)
        mends = [c.cut(ETCD, [survivor], both_ways=False)]
        thaw()
        time.sleep(1)
        if c.seed % 2:
            c.kill(other)
        else:
            c.signal(other, 15)
        time.sleep(c.rng.choice([0.4, 1]))
        mends.append(c.cut([survivor], [*others, *ETCD, STORE]))
        time.sleep(3)
        wake = c.freeze(STORE)
        revive = c.kill(*others, disk="empty")
        c.kill(*ETCD, disk="old")()
        for mend in mends:
            mend()
        revive()
        time.sleep(8)
        c.hold("L3", c.cli("status")[0] == 3, "shards are served on a restored etcd")
        wake()
        time.sleep(3)
        code, text = accept_loss(c)
        if code and "has seen a write" in text:
            raise NotReached("the survivor has noticed that etcd went back")
        c.hold("L3", code == 0, "accept-loss failed")
        c.kill(*RELAYS)()
        recovers_or_stalls(c)
        eras = [it["era"] for it in c.status()["shards"]]
        c.hold("L3", eras and all(eras), f"the shards are in the eras {eras}")
