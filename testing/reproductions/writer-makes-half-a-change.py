"""writer-makes-half-a-change.py BIN_DIR [--control]

One server of three is cut off with the store. A guarded change of two facts reaches the store through it, and gets 503. The store comes back from a copy,
and a rival change of one fact is confirmed. The store comes back from that copy again, and the cut-off server reaches it first. It puts back the
refused change, and the others then put back the rival. With --control the others reach it first.
"""

import time

from kit import STORE, TALLY, Cluster, main, need, within


def value(byte: str, revision: object) -> dict[str, object]:
    return {"min_mm": [0, 0, 0], "max_mm": [1000, 1000, 1000], "hex": byte * 24, "if_revision": revision}


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("facts are served", within(10, lambda: all(map(c.has_facts, c.ids))))
    first = c.call(1, "POST", "/v1/facts", {"put": {"x": value("01", 0), "y": value("01", 0)}})[1]
    revisions = {it["name"]: it["revision"] for it in first}
    c.copy_disk(STORE)
    mend_zone = c.cut([1, STORE], [2, 3])
    need("the change is not confirmed", c.call(1, "POST", "/v1/facts", {"put": {name: value("02", it) for name, it in revisions.items()}})[0] == 503)
    restore = c.kill(STORE, disk="old")
    mend_peers, mend_store = c.cut([1], [2, 3]), c.cut([1], [STORE])
    mend_zone()
    restore()
    need("a rival change is confirmed", within(20, lambda: c.call(3, "PUT", "/v1/facts/x", value("03", revisions["x"]))[0] == 200))
    restore = c.kill(STORE, disk="old")
    mend_others = c.cut([1] if is_control else [2, 3], [STORE])
    mend_store()
    restore()
    time.sleep(8)
    mend_others()
    mend_peers()
    need("all serve facts", within(30, lambda: all(map(c.has_facts, c.ids))))
    time.sleep(2)
    facts = {it["name"]: it["hex"][:2] for it in c.call(3, "GET", "/v1/facts")[1]}
    return facts == {"x": "03", "y": "01"}, f"the facts are {facts}; 02 was to go to both or neither"


main(check, game=f"-DLIVING {TALLY}")
