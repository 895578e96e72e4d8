"""later-copy-makes-half-a-change.py BIN_DIR [--control]

A guarded change of two facts reaches the store through a cut-off server, and gets 503. The store comes back from a copy without it, and a rival
change of one fact by the same `if_revision` is confirmed. Then the store's first disk is brought back, and half of the first request stays for good.
With --control the store is only restarted.
"""

import time

from kit import STORE, TALLY, Cluster, main, need, within


def value(byte: str, revision: object) -> dict[str, object]:
    return {"min_mm": [0, 0, 0], "max_mm": [1000, 1000, 1000], "hex": byte * 24, "if_revision": revision}


def read(c: Cluster) -> dict[str, str]:
    return {it["name"]: it["hex"][:2] for it in c.call(2, "GET", "/v1/facts")[1]}


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("facts are served", within(10, lambda: all(map(c.has_facts, c.ids))))
    first = c.call(1, "POST", "/v1/facts", {"put": {"x": value("01", 0), "y": value("01", 0)}})[1]
    revisions = {it["name"]: it["revision"] for it in first}
    c.copy_disk(STORE)
    mend_zone = c.cut([1, STORE], [2, 3])
    status = c.call(1, "POST", "/v1/facts", {"put": {name: value("02", it) for name, it in revisions.items()}})[0]
    need("the change is not confirmed", status == 503)
    c.copy_disk(STORE, "later")
    restore = c.kill(STORE, disk="old")
    start = c.kill(1)
    mend_zone()
    restore()
    need("the others serve facts", within(20, lambda: c.has_facts(2) and c.has_facts(3)))
    need("the change is gone", read(c) == {"x": "01", "y": "01"})
    need("a rival change is confirmed", c.call(2, "PUT", "/v1/facts/x", value("03", revisions["x"]))[0] == 200)
    start()
    need("server 1 serves facts", within(20, lambda: c.has_facts(1)))
    c.kill(STORE, disk="kept" if is_control else "later")()
    time.sleep(2)
    need("facts are served again", within(20, lambda: all(map(c.has_facts, c.ids))))
    facts = read(c)
    return facts == {"x": "03", "y": "01"}, f"the facts are {facts}; 02 was to go to both or neither"


main(check, game=f"-DLIVING {TALLY}")
