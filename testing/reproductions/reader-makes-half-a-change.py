"""reader-makes-half-a-change.py BIN_DIR [--control]

Two servers of five are cut off with the store. A guarded change of two facts reaches the store through one of them, and gets 503.
The store comes back from a copy without it, and a rival change of one fact by the same `if_revision` is confirmed. When the cut ends,
the other cut-off server, which has only read the refused change, puts half of it back. No later copy of the store is used.
With --control that server is cut off from the store too.
"""

import time

from kit import STORE, TALLY, Cluster, main, need, within


def value(byte: str, revision: object) -> dict[str, object]:
    return {"min_mm": [0, 0, 0], "max_mm": [1000, 1000, 1000], "hex": byte * 24, "if_revision": revision}


def read(c: Cluster, server: int) -> dict[str, str]:
    return {it["name"]: it["hex"][:2] for it in c.call(server, "GET", "/v1/facts")[1]}


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("facts are served", within(10, lambda: all(map(c.has_facts, c.ids))))
    # Two replicas of shard 0 could confirm the change by themselves.
    shard = c.status(1)["shards"][0]
    rest = [it["server"] for it in [shard["leader"], *shard["followers"]]]
    writer, reader = (it for it in c.ids if it not in rest)
    first = c.call(writer, "POST", "/v1/facts", {"put": {"x": value("01", 0), "y": value("01", 0)}})[1]
    revisions = {it["name"]: it["revision"] for it in first}
    c.copy_disk(STORE)
    zone, others = ([writer], [reader, *rest]) if is_control else ([writer, reader], rest)
    mend_zone = c.cut([*zone, STORE], others)
    status = c.call(writer, "POST", "/v1/facts", {"put": {name: value("02", it) for name, it in revisions.items()}})[0]
    need("the change is not confirmed", status == 503)
    restore = c.kill(STORE, disk="old")
    mend_servers = c.cut(zone, [STORE, *others])
    mend_zone()
    restore()
    need("the others serve facts", within(20, lambda: all(map(c.has_facts, rest))))
    need("the change is gone", read(c, rest[0]) == {"x": "01", "y": "01"})
    need("a rival change is confirmed", within(10, lambda: c.call(rest[0], "PUT", "/v1/facts/x", value("03", revisions["x"]))[0] == 200))
    mend_servers()
    need("all serve facts", within(30, lambda: all(map(c.has_facts, c.ids))))
    time.sleep(2)
    facts = read(c, rest[0])
    return facts == {"x": "03", "y": "01"}, f"the facts are {facts}; 02 was to go to both or neither"


main(check, servers=5, game=f"-DLIVING {TALLY}")
