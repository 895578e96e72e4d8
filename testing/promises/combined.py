"""Schedules that combine what the others keep apart: three followers, departures, slowed time, slow disks and stalling machines."""

import struct
import threading
import time
from functools import partial

from cluster import ETCD, STORE, Cluster, within
from mixes import (
    Fault,
    Undo,
    cut_short,
    ending,
    fault_of,
    fresh_copy,
    gap,
    harmless,
    jumble,
    span,
    stop,
    store_fault,
    then_ends,
)
from patches import patch_to, patching
from schedules import (
    anyone,
    backup,
    crash,
    excusing,
    one,
    pause,
    put_back_old_store,
    reconfigure,
    reopen,
    schedule,
    split,
)
from words import accept_loss, has_stalls, recovers, recovers_or_stalls, resumes
from world import accept_old_store, unread


def dear(c: Cluster, hosts: list[int], micros: int) -> Undo:
    """Each step of the rules on those servers takes so much longer."""
    def put(value: int) -> None:
        c.say(f"steps on {hosts} take {value} us")
        for it in hosts:
            with open(c.work / f"dear-{it}", "r+b") as file:
                file.write(struct.pack("<I", value))
    put(micros)
    return lambda: put(0)


def survived(c: Cluster) -> int:
    """The least that any server says."""
    said = [min((s.get("crashes_survived", 0) for s in c.status(it).get("shards", [])), default=0) for it in c.awake()]
    return min(said, default=0)


@schedule(servers=6, followers=3)
def combo_three_mix(c: Cluster) -> None:
    """Only two machines end between two times of full protection. Anything else freezes or is cut off."""
    with excusing(c, "beyond", tail=5):
        for _ in range(4):
            a, b = c.rng.sample(c.ids, 2)
            jumble(c, 13, 3, [lambda: harmless(c, [anyone(c)])] * 3 + [partial(ending, c, [a]), partial(ending, c, [b]), partial(ending, c, [a, b]), partial(cut_short, c, [a]), lambda: store_fault(c), lambda: c.freeze(c.rng.choice(ETCD))])
            recovers(c, "O28")
            pause(c, 2)
            recovers(c, "O28")


@schedule(followers=3, servers=5)
def combo_three_pairs(c: Cluster) -> None:
    """Two machines fail, a moment apart, in any way. Pauses are judged where both crash."""
    for _ in range(6):
        a, b = c.rng.sample(c.ids, 2)
        with excusing(c, "single"):
            first = ending(c, [a])
            gap(c, 0.6)
            second = ending(c, [b])
            time.sleep(span(c, 0.02, 5))
            for it in c.rng.sample([first, second], 2):
                it()
                gap(c, 1)
            recovers(c, "O28", 10)
        fresh_copy(c)
        pause(c, 5)


@schedule(servers=5, followers=2)
def combo_setting(c: Cluster) -> None:
    """`node.followers` differs between servers and keeps changing. As many crash, with their disks, as the status says could."""
    with excusing(c, "beyond", tail=5):
        for round in range(5):
            want = c.rng.choice([3, 3, 3, 2, 1])
            for server in c.rng.sample(c.ids, c.rng.choice([2, 5, 5])):
                c.settings["node.followers"] = want
                c.say(f"followers = {want}")
                c.rng.choice([c.stop, c.kill])(server)()
                time.sleep(0.6)
                recovers(c, "O3")
            gap(c, 2)
            count = survived(c)
            c.say(f"it would survive {count}")
            revive = c.kill(*c.rng.sample(c.ids, count), disk="empty", silently=c.rng.random() < 0.5)
            time.sleep(2.5)
            c.hold("O24", within(5, lambda: not has_stalls(c)), f"{count} crashes were to be survived: {c.health()}")
            revive()
            time.sleep(0.6)
            recovers(c, "O28")


@schedule(servers=6, followers=3)
def combo_three_soon(c: Cluster) -> None:
    """The next crashes come as soon as the status says that they would be survived."""
    with excusing(c, "beyond", tail=5):
        down = []
        for _ in range(14):
            time.sleep(0.9)
            want = c.rng.choice([1, 2, 2])
            within(8, lambda least=want: survived(c) >= least)
            count = min(want, survived(c), len(c.awake()) - 2)
            c.say(f"it would survive {count}")
            if count:
                down.append(c.kill(*c.rng.sample(c.awake(), count), disk=c.rng.choice(["empty", "empty", "old"]), silently=c.rng.random() < 0.5))
            time.sleep(2)
            c.hold("O24", within(5, lambda: not has_stalls(c)), f"{count} crashes were to be survived: {c.health()}")
            while down and (len(c.awake()) < 4 or c.rng.random() < 0.5 or not count):
                down.pop(0)()
        for it in down:
            it()
        recovers(c, "O28")


def harms_one_of(c: Cluster, servers: list[int]) -> Undo:
    return harmless(c, [c.rng.choice(servers)])


def leave_and_return(c: Cluster) -> None:
    with excusing(c, "beyond", tail=5):
        for _ in range(4):
            leaving = c.rng.sample(c.ids, c.rng.choice([1, 2, 3]))
            staying = [it for it in c.ids if it not in leaving]
            victim = c.rng.choice(staying)
            c.stop(*leaving, gap=c.rng.choice([0, 0.3, 1]))
            c.best_health = "protected" if len(staying) > 3 or c.settings["node.followers"] < 3 else "unprotected"
            recovers(c, "O27", 15)
            faults: list[Fault] = [partial(harms_one_of, c, staying)] * 3
            faults += [partial(ending, c, [victim])] * 2
            faults += [lambda: store_fault(c), lambda: c.freeze(*ETCD)]
            jumble(c, 4, 2, faults)
            recovers(c, "O27", 20)
            back = list(leaving)
            def comes(back: list[int] = back) -> Undo:
                if back:
                    c.restart(back.pop(), c.rng.choice(["kept", "old", "empty"]))
                return lambda: None
            jumble(c, 7, 3, faults + [comes] * 5)
            for it in back:
                c.restart(it, "kept")
            c.best_health = "protected"
            pause(c, 1.5)
            recovers(c, "O27")
            pause(c, 1)
            recovers(c, "O27")


@schedule(servers=6, followers=2)
def combo_leave(c: Cluster) -> None:
    """Servers leave and return while others freeze, are cut off and crash."""
    leave_and_return(c)


@schedule(servers=6, followers=3)
def combo_leave_three(c: Cluster) -> None:
    leave_and_return(c)


@schedule(servers=6, followers=2)
def combo_return_split(c: Cluster) -> None:
    """Three leave. Two of the rest are cut off and play on as a quorum. The three return on the other side, where an operator is impatient."""
    with excusing(c, "beyond", tail=5):
        for _ in range(3):
            leaving = c.rng.sample(c.ids, c.rng.choice([3, 3, 2]))
            last, *pair = c.rng.sample([it for it in c.ids if it not in leaving], 6 - len(leaving))
            c.stop(*leaving, gap=c.rng.choice([0, 0.3]))
            recovers(c, "O27", 15)
            pause(c, 0.1, 3)
            undo = c.cut(pair, [last, *leaving, *ETCD] + c.rng.choice([[], [STORE]]))
            pause(c, 0.1, 2)
            for it in leaving:
                c.restart(it, c.rng.choice(["kept", "old", "empty"]))
            pause(c, 4)
            accept_loss(c, via=[c.rng.choice([last, *leaving])])
            pause(c, 3)
            undo()
            recovers_or_stalls(c)
            pause(c, 2)


@schedule(servers=6, followers=2)
def combo_leave_split(c: Cluster) -> None:
    """Servers leave while a pair is cut off from the news. An operator is impatient."""
    with excusing(c, "beyond", tail=5):
        for _ in range(3):
            order = c.rng.sample(c.ids, 6)
            leaving, pair, rest = order[:2], order[2:4], order[4:]
            for it in leaving:
                c.signal(it, 15)
            c.say(f"SIGTERM {leaving}")
            gap(c, 0.8)
            undo = c.cut(pair + c.rng.choice([[], leaving[:1]]), rest + c.rng.choice([ETCD, ETCD + [STORE]]))
            within(30, lambda them=leaving: not any(map(c.is_running, them)))
            c.say(f"they exit with {[c.nodes[it].poll() for it in leaving]}")
            c.kill(*leaving)
            if c.rng.random() < 0.5:
                for it in leaving:
                    c.restart(it, c.rng.choice(["kept", "old", "empty"]))
            pause(c, 2)
            accept_loss(c, via=rest)
            pause(c, 2)
            undo()
            for it in leaving:
                c.restart(it, "kept")
            recovers_or_stalls(c)
            pause(c, 2)


@schedule(dear=True, workers=1)
def combo_slow_cpu(c: Cluster) -> None:
    """The rules become dear, so time slows. One machine ends, and others freeze or are cut off."""
    for _ in range(4):
        with excusing(c, "beyond", tail=5):
            mend = dear(c, c.rng.choice([c.ids, c.ids, c.ids[:-1], c.ids[:2]]), c.rng.choice([400, 800, 1500, 3000]))
            pause(c, 2, 5)
            victim = one(c)
            jumble(c, 9, 2, [partial(ending, c, [victim])] * 3 + [lambda: harmless(c, [anyone(c)])] * 2 + [lambda: store_fault(c)])
            mend()
            recovers(c, "T6", 15)
        pause(c, 7)


@schedule(dear=True, workers=1)
def combo_slow_only(c: Cluster) -> None:
    """The rules become dear, and nothing else fails but one orderly restart."""
    for _ in range(3):
        with excusing(c, "beyond", tail=5), excusing(c, "slowed", tail=0):
            mend = dear(c, c.ids, c.rng.choice([800, 1500, 3000]))
            pause(c, 12)
            if c.rng.random() < 0.5:
                c.stop(one(c))()
            mend()
            recovers(c, "T6", 15)
        pause(c, 8)


@schedule()
def combo_slow_net(c: Cluster) -> None:
    """All links are narrow, so time slows. One machine ends, and others freeze or are cut off."""
    rates = c.udp_rates("daddr")
    for _ in range(4):
        with excusing(c, "beyond", tail=5):
            share = c.rng.choice([0.15, 0.3, 0.5, 0.75])
            mends = [c.throttle(it, max(64, int(rates[it] * 8e-3 * share)), c.rng.choice([100, 500, 2000])) for it in c.ids]
            pause(c, 2, 5)
            victim = one(c)
            jumble(c, 8, 2, [partial(ending, c, [victim])] * 3 + [lambda: harmless(c, [anyone(c)])] * 2)
            for it in mends:
                it()
            recovers(c, "T6", 15)
        pause(c, 7)


def stall(c: Cluster, host: int) -> Undo:
    """A machine that stands still for 30 to 120 ms, several times a second."""
    c.say(f"{host} stalls")
    done, rng = threading.Event(), type(c.rng)(c.rng.random())
    def work() -> None:
        while not done.wait(rng.uniform(0.1, 0.4)):
            node = c.nodes.get(host)
            if node and node.poll() is None and not c.frozen[host] and time.time() > node.since + 0.3:
                node.send_signal(19)
                time.sleep(rng.uniform(0.03, 0.12))
                if not c.frozen[host]:
                    node.send_signal(18)
    thread = threading.Thread(target=work, daemon=True)
    thread.start()
    return lambda: (c.say(f"{host} stalls no more"), done.set(), thread.join())  # type: ignore[func-returns-value]


@schedule(servers=5)
def combo_stalls(c: Cluster) -> None:
    """A machine stalls, and its shards move. In the middle of that, it or another fails. Pauses are judged."""
    for _ in range(5):
        with excusing(c, "single"):
            bad = one(c)
            mend = stall(c, bad)
            time.sleep(1.5)
            c.await_change(6)
            gap(c, 0.5)
            undo = fault_of(c, [c.rng.choice([bad, anyone(c)])])
            time.sleep(span(c, 0.1, 4))
            undo()
            gap(c, 2)
            mend()
            recovers(c, "T3", 10)
        pause(c, 5)


@schedule(dear=True, workers=1, saved="disk")
def combo_slow_eras(c: Cluster) -> None:
    """Everything stops or crashes in slowed time."""
    with excusing(c, "beyond", tail=6):
        for _ in range(4):
            mend = dear(c, c.ids, c.rng.choice([800, 1500, 3000]))
            pause(c, 4, 6)
            if c.rng.random() < 0.5:
                c.stop(*c.ids, gap=c.rng.choice([0, 0.5]))()
                if c.rng.random() < 0.5:
                    mend()
                recovers(c, "O2")
            else:
                c.kill(*c.ids)()
                if c.rng.random() < 0.5:
                    mend()
                resumes(c, "O2")
            pause(c, 2)
            mend()
            pause(c, 3)


@schedule(followers=3, servers=6)
def combo_three_losses(c: Cluster) -> None:
    """Any servers crash with any disks, with three followers. Shards may stall, and the loss is accepted."""
    with excusing(c, "beyond", tail=5):
        for _ in range(3):
            jumble(c, 10, 3, [lambda: ending(c, c.rng.sample(c.ids, c.rng.choice([1, 2, 3])))] * 3 + [lambda: harmless(c, [anyone(c)])] * 2 + [lambda: split(c), lambda: stop(c, [anyone(c)])])
            recovers_or_stalls(c)
            pause(c, 5)


@schedule(followers=3, servers=5, saved="disk")
def combo_three_disks(c: Cluster) -> None:
    """Any servers crash or leave, and keep their disks, while the setting changes. Only `resume` may be needed."""
    def change() -> Undo:
        c.settings["node.followers"] = c.rng.choice([1, 2, 3, 3])
        c.say(f"followers = {c.settings['node.followers']}")
        return ending(c, c.rng.sample(c.ids, c.rng.choice([1, 1, 2, 3, len(c.ids)])), ["kept"])
    with excusing(c, "beyond", tail=5):
        for _ in range(4):
            jumble(c, 10, 3, [change] * 4 + [lambda: harmless(c, [anyone(c)])] * 2 + [lambda: store_fault(c), lambda: stop(c, [anyone(c)])])
            resumes(c, "O2")
            pause(c, 3)


@schedule(world=True, shards=48)
def combo_carry(c: Cluster) -> None:
    """Unread events must outlast their cluster by `save-disks`, with no gap as an excuse. Faults come before, and while they are taken."""
    c.tell("no-excuse")
    with excusing(c, "beyond", tail=5):
        for _ in range(2):
            with unread(c):
                victim = one(c)
                jumble(c, 2, 1, [lambda: harmless(c, [anyone(c)]), partial(ending, c, [victim])])
                recovers(c, "O7")
                if len(c.ids) > 4:
                    c.stop(anyone(c))
                revive = c.kill(*ETCD, disk="empty")
                c.stop(*c.awake(), gap=c.rng.choice([0, 0.2]), may_hold=True)
                revive()
                pause(c, 2)
                reopen(c, True)
                c.tell("read-again")
                victim = one(c)
                ending(c, [victim], ["kept", "empty"])()
                time.sleep(1.5)
                recovers(c, "O7")  # A store that restarts before each shard has left its mark is `behind`, as documented.
                jumble(c, 4, 2, [lambda: harmless(c, [anyone(c)]), partial(ending, c, [victim], ["kept", "empty"]), lambda: store_fault(c)])
                recovers(c, "O7")
            for it in c.ids:
                c.copy_disk(it)


@schedule(servers=6, followers=2)
def combo_leave_all(c: Cluster) -> None:
    """Some leave for long. The rest stop in order, and all or only those start again, the leavers on any disks. No word may be needed."""
    with excusing(c, "beyond", tail=5):
        for _ in range(4):
            leaving = c.rng.sample(c.ids, c.rng.choice([1, 2, 3]))
            staying = [it for it in c.ids if it not in leaving]
            c.stop(*leaving, gap=c.rng.choice([0, 0.3]))
            recovers(c, "O27", 15)
            pause(c, 0.1, 2)
            c.stop(*staying, gap=c.rng.choice([0, 0.3, 1.5]))
            if c.rng.random() < 0.5:
                c.kill(*ETCD, STORE)()
                pause(c, 1.5)
            early = c.rng.sample(leaving, c.rng.randint(0, len(leaving)))
            for it in c.rng.sample(staying + early, len(staying + early)):
                c.restart(it, "kept" if it in staying else c.rng.choice(["kept", "old", "empty"]))
                time.sleep(span(c, 0.005, 1))
            recovers(c, "O27", 20)
            for it in leaving:
                c.restart(it, c.rng.choice(["kept", "old", "empty"]))
            pause(c, 2)
            recovers(c, "O27", 20)
            pause(c, 1)


@schedule(servers=6, followers=2)
def combo_swap(c: Cluster) -> None:
    """An autoscaler stops and starts servers at any moment, and three are always up. Nothing crashes. Pauses are judged."""
    with excusing(c, "single"):
        end = time.time() + 60
        stopping: dict[int, float] = {}
        while time.time() < end:
            for it in [it for it in stopping if not c.is_running(it)]:
                log = (c.work / f"{it}.log").read_bytes()[c.nodes[it].log_from:]
                c.say(f"{it} exits with {c.nodes[it].poll()} after {time.time() - stopping.pop(it):.1f} s, left: {b'has left the cluster' in log}")
                c.hold("O9", c.nodes[it].poll() == 0, f"server {it} answered SIGTERM with {c.nodes[it].poll()}")
                c.hold("O27", b"has left the cluster" in log, f"server {it} was stopped beside three others, and has not left")
                c.kill(it)
            up = [it for it in c.awake() if it not in stopping and time.time() > c.nodes[it].since + 1.5]
            down = [it for it in c.ids if it not in c.nodes]
            if len(up) > 3 and c.rng.random() < 0.6:
                it = c.rng.choice(up)
                c.say(f"SIGTERM {it}")
                c.signal(it, 15)
                stopping[it] = time.time()
            elif down:
                c.restart(c.rng.choice(down), c.rng.choice(["kept", "old", "empty"]))
            gap(c, 1.5)
        within(35, lambda: not any(map(c.is_running, stopping)))
        c.kill(*stopping)
        for it in c.ids:
            c.restart(it, "kept")
        pause(c, 2)
        recovers(c, "O27")


@schedule(servers=6, followers=3, zones=3)
def combo_zones_three(c: Cluster) -> None:
    """Three zones and three followers: a zone fails, or any two servers crash. Pauses are judged."""
    for _ in range(5):
        zone = c.rng.randrange(3)
        with excusing(c, "single"):
            undo = fault_of(c, [*(it for it in c.ids if it % 3 == zone), ETCD[zone]]) if c.rng.random() < 0.5 else ending(c, c.rng.sample(c.ids, 2))
            time.sleep(span(c, 0.3, 6))
            undo()
            time.sleep(0.7)
            recovers(c, "Z1", 30)
        fresh_copy(c)
        pause(c, 6)


@schedule(dear=True, workers=1, world=True)
def combo_slow_restore(c: Cluster) -> None:
    """Restores and accepted losses in slowed time."""
    with excusing(c, "beyond", tail=6):
        path = backup(c)
        for _ in range(3):
            mend = dear(c, c.ids, c.rng.choice([800, 1500]))
            pause(c, 5)
            if c.rng.random() < 0.5:
                c.tell("loss", Text="restore", Began=time.time())
                c.cli("restore", "--while-online", path)
            else:
                c.kill(*c.rng.sample(c.ids, 3), disk=c.rng.choice(["kept", "empty"]))()
            recovers_or_stalls(c)
            pause(c, 2)
            mend()
            pause(c, 5)


def slow_disk(c: Cluster, hosts: list[int], ms: int) -> Undo:
    def put(value: int) -> None:
        c.say(f"syncs on {hosts} take {value} ms")
        for it in hosts:
            with open(c.work / f"dear-{it}", "r+b") as file:
                file.seek(4)
                file.write(struct.pack("<I", value))
    put(ms)
    return lambda: put(0)


@schedule(dear=True)
def combo_slow_disks(c: Cluster) -> None:
    """Disks are slow while one machine fails, servers leave, and everything stops."""
    with excusing(c, "beyond", tail=6):
        for _ in range(4):
            mend = slow_disk(c, c.rng.choice([c.ids, c.ids, c.ids[:2], c.ids[1:]]), c.rng.choice([60, 300, 1000, 2500]))
            victim = one(c)
            jumble(c, 7, 2, [partial(ending, c, [victim])] * 2 + [lambda: harmless(c, [anyone(c)])] * 2 + [partial(stop, c, [victim])])
            if c.rng.random() < 0.5:
                mend()
                recovers(c, "O7")
                mend = slow_disk(c, c.ids, c.rng.choice([300, 1000]))
                pause(c, 3)
                revive = c.stop(*c.ids, gap=c.rng.choice([0, 0.5]))
                mend()
                revive()
            mend()
            recovers(c, "O2")
            pause(c, 2)
            recovers(c, "O2")


@schedule(dear=True, servers=5)
def combo_bad_machines(c: Cluster) -> None:
    """Two machines stall or are dear, so that shards flee and come home, while one machine ends and others are cut off."""
    with excusing(c, "beyond", tail=6):
        for _ in range(3):
            a, b = c.rng.sample(c.ids, 2)
            mends = [stall(c, a), c.rng.choice([partial(stall, c, b), partial(slow_disk, c, [b], 600), partial(c.throttle, b, 6000, 60)])()]
            victim = one(c)
            jumble(c, 12, 2, [partial(ending, c, [victim])] * 2 + [lambda: harmless(c, [anyone(c)])] + [lambda: lambda: None] * 3)
            for it in mends:
                it()
            jumble(c, 9, 1, [partial(ending, c, [victim])] + [lambda: lambda: None] * 3)
            recovers(c, "O7")
            pause(c, 2)
            recovers(c, "O7")


@schedule(servers=6, followers=3, world=True)
def combo_leave_facts(c: Cluster) -> None:
    """The store goes back while servers leave, return and crash. Some server that ran throughout is left, so no fact may be lost."""
    with excusing(c, "beyond", tail=5):
        for _ in range(3):
            c.copy_disk(STORE)
            leaving = c.rng.sample(c.ids, 2)
            pause(c, 1, 3)
            c.stop(*leaving)
            recovers(c, "O27")
            revive = ending(c, c.rng.sample(c.awake(), c.rng.choice([1, 2])))
            gap(c, 0.3)
            put_back_old_store(c)
            for it in c.rng.sample([revive, *(partial(c.restart, it, c.rng.choice(["kept", "old", "empty"])) for it in leaving)], 3):
                it()
                gap(c, 1.5)
            pause(c, 3)
            accept_old_store(c)
            pause(c, 3)


@schedule(servers=5, followers=2)
def combo_patch_leave(c: Cluster) -> None:
    """Servers that have left miss a patch, and return with the new build on any disk, while another crashes."""
    for version in 2, 3:
        with patching(c, version):
            leaving = c.rng.sample(c.ids[1:], 2)
            c.stop(*leaving)
            recovers(c, "O27")
            patch_to(c, version)
        with excusing(c, "beyond", tail=5):
            for it in leaving:
                c.restart(it, c.rng.choice(["kept", "old", "empty"]))
            gap(c, 2)
            ending(c, [one(c)], ["kept", "empty"])()
            pause(c, 2)
            recovers(c, "O27")


def two_stay_down(c: Cluster) -> None:
    for _ in range(2):
        pair = c.rng.sample(c.ids, 2)
        with excusing(c, "single", tail=4):
            revivals = [c.kill(it, disk=c.rng.choice(["kept", "empty"]), silently=c.rng.random() < 0.5) for it in pair]
        pause(c, 14)
        c.say(f"{c.health()}, survives {survived(c)}")
        with excusing(c, "single", tail=3):
            revivals[0]()
        pause(c, 8)
        c.say(f"{c.health()}, survives {survived(c)}")
        with excusing(c, "single", tail=3):
            revivals[1]()
            time.sleep(1)
            recovers(c, "O28", 10)
        pause(c, 4)


@schedule(servers=4, followers=3, workers=1)
def combo_half_down(c: Cluster) -> None:
    """Two servers of four crash, and stay down. Only the first seconds are excused."""
    two_stay_down(c)


@schedule(servers=6, followers=2, workers=1)
def combo_shrunk_crash(c: Cluster) -> None:
    """Three of six leave, and one of the rest crashes and stays down. Only the first seconds are excused."""
    for _ in range(2):
        leaving = c.rng.sample(c.ids, 3)
        with excusing(c, "single"):
            c.stop(*leaving)
            recovers(c, "O27", 10)
        pause(c, 8)
        with excusing(c, "single", tail=4):
            revive = crash(c, one(c), ["kept", "empty"])
        pause(c, 12)
        with excusing(c, "single"):
            c.restart(leaving[0], "old")
        pause(c, 7)
        with excusing(c, "single"):
            revive()
            for it in leaving:
                c.restart(it, "empty")
            time.sleep(1)
            recovers(c, "O27", 10)
        pause(c, 3)


@schedule(dear=True, servers=6)
def combo_everything(c: Cluster) -> None:
    """Slowed time, stalls, slow disks, narrow links, departures, changes of followers, splits and crashes, all at once. Only safety is judged."""
    def restart() -> Undo:
        c.settings["node.followers"] = c.rng.choice([1, 2, 3, 3])
        c.say(f"followers = {c.settings['node.followers']}")
        return c.rng.choice([ending, cut_short, then_ends])(c, [anyone(c)])
    def leaves() -> Undo:
        host = anyone(c)
        c.say(f"SIGTERM {host}")
        c.signal(host, 15)
        node = c.nodes.pop(host, None)
        def returns() -> None:
            if node:
                node.kill()
                node.wait()
            c.ended.add(host)
            c.restart(host, c.rng.choice(["kept", "old", "empty"]))
        if node:
            within(2, lambda: node.poll() is not None)
            node.kill()
            node.wait()
        c.ended.add(host)
        return returns
    lasting = [lambda: dear(c, c.ids, c.rng.choice([700, 1500])), lambda: stall(c, anyone(c)), lambda: slow_disk(c, c.rng.sample(c.ids, 3), c.rng.choice([100, 700])),
               lambda: c.throttle(anyone(c), c.rng.choice([800, 2500]), c.rng.choice([100, 800]))]
    with excusing(c, "beyond", tail=8):
        for _ in range(3):
            mends = [it() for it in c.rng.sample(lasting, 2)]
            pause(c, 2)
            jumble(c, 13, 3, [restart] * 3 + [leaves] * 2 + [lambda: harmless(c, [anyone(c)])] * 2 + [lambda: split(c), lambda: store_fault(c)])
            for it in mends:
                it()
            pause(c, 2)
            recovers_or_stalls(c)
            pause(c, 2)


@schedule(servers=5, followers=2)
def combo_follow_roll(c: Cluster) -> None:
    """A rolling restart turns three followers on, two servers crash, and another turns them off. Pauses are judged."""
    reconfigure(c, "node.followers", 3)
    c.hold("O24", within(5, lambda: survived(c) == 2), "the status does not say two crashes")
    pause(c, 5)
    with excusing(c, "single"):
        revive = c.kill(*c.rng.sample(c.ids, 2), disk="empty", silently=True)
        pause(c, 3)
        revive()
        time.sleep(1)
        recovers(c, "O28", 10)
    pause(c, 5)
    reconfigure(c, "node.followers", 2)
    c.hold("O24", within(5, lambda: survived(c) == 1), "the status does not say one crash")
