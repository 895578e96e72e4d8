"""new-zone-outruns-witnesses.py BIN_DIR [--control]

Seven servers are in one zone. Three are cut off from etcd, and another is restarted into a second zone. The three are asked to put a fact, as
they are cut off with the store, and die as that goes back. They must refuse, or the other four must not believe that store. With --control the restarted server keeps
its zone. It needs testing/reproductions/record/kit.py, unchanged.
"""

import time

from kit import STORE, Cluster, cluster, main, need, within

STALE, REST = [1, 2, 3], [4, 5, 6, 7]


def put(c: Cluster, name: str, x: int) -> bool:
    return bool(c.call(1, "PUT", f"/v1/facts/{name}", {"min_mm": [x, 0, 0], "max_mm": [x + 1000, 1000, 1000], "hex": "01" * 24})[0] == 200)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("a first fact", within(20, lambda: put(c, "first", 0)))
    c.copy_disk(STORE)
    c.cut(STALE, cluster.ETCD)
    start = c.stop(7)
    if not is_control:
        c.settings["zone"] = "second"
    start()
    need("the restarted server serves facts", within(30, lambda: c.has_facts(7)))
    time.sleep(3)
    mend = c.cut([*STALE, STORE], REST)
    is_confirmed = put(c, "door", 10_000)
    if not is_confirmed:
        return True, "servers that lack both etcd and most of their peers confirm nothing"
    c.kill(*STALE)
    restore = c.kill(STORE, disk="old")
    mend()
    restore()
    if not within(10, lambda: any(map(c.has_facts, REST))):
        return True, "the store without the door is not believed"
    names = [it["name"] for it in c.ask("/v1/facts", next(filter(c.has_facts, REST)))]
    return "door" in names, f"the door was confirmed, and the facts are {names}"


main(check, servers=7, living=True)
