"""new-zone-outruns-witnesses.py BIN_DIR [--control]

Seven servers are in one zone. The three that hold shard 0 are cut off from etcd, and another is restarted into a second zone. The three put a fact
that the others can neither read nor borrow, and die as the store goes back. The other four must not believe that store if the fact was confirmed. With --control the restarted
server keeps its zone.
"""

import time

from kit import STORE, TALLY, Cluster, cluster, main, need, within


def put(c: Cluster, server: int, name: str, x: int) -> int:
    return int(c.call(server, "PUT", f"/v1/facts/{name}", {"min_mm": [x, 0, 0], "max_mm": [x + 1000, 1000, 1000], "hex": "01" * 24})[0])


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("a first fact", within(20, lambda: put(c, 1, "first", 0) == 200))
    c.copy_disk(STORE)
    time.sleep(3)
    shard = c.status(1)["shards"][0]
    stale = [it["server"] for it in [shard["leader"], *shard["followers"]]]
    rest = [it for it in c.ids if it not in stale]
    c.cut(stale, cluster.ETCD)
    start = c.stop(rest[-1])
    if not is_control:
        c.settings["zone"] = "second"
    start()
    need("the restarted server serves facts", within(30, lambda: c.has_facts(rest[-1])))
    time.sleep(3)
    # Datagrams still pass, so the leader of shard 0 can keep its lease.
    mend = c.cut([*stale, STORE], rest, only="tcp")
    status = put(c, stale[0], "door", 10_000)
    need("the door is confirmed, or gets 503", status in (200, 503))
    c.kill(*stale)
    restore = c.kill(STORE, disk="old")
    mend()
    restore()
    if not within(10, lambda: any(map(c.has_facts, rest))):
        return True, f"the door got {status}, and the store without it is not believed"
    names = [it["name"] for it in c.ask("/v1/facts", next(filter(c.has_facts, rest)))]
    return "first" in names and ("door" in names or status == 503), f"the door got {status}, and the facts are {names}"


main(check, servers=7, game=f"-DLIVING {TALLY}")
