"""unconfirmed-change-stalls-facts.py BIN_DIR [--control]

One server of three is cut off with the store, and a change of facts through it gets 503. It is killed as the store goes back.
The others hold every confirmed change, but the disk of the first has noted the refused one, so all refuse facts.
With --control that change is not made.
"""

import time

from kit import STORE, TALLY, Cluster, main, need, within


def put(c: Cluster, name: str, x: int) -> int:
    return int(c.call(1, "PUT", f"/v1/facts/{name}", {"min_mm": [x, 0, 0], "max_mm": [x + 1000, 1000, 1000], "hex": "01" * 24})[0])


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("a first fact", within(20, lambda: put(c, "first", 0) == 200))
    c.copy_disk(STORE)
    need("the door is confirmed", within(20, lambda: put(c, "door", 10_000) == 200))
    need("all have read it", within(20, lambda: all(map(c.has_facts, c.ids))))
    mend = c.cut([1, STORE], [2, 3])
    need("the last change is refused", is_control or put(c, "ice", 20_000) == 503)
    revive, restore = c.kill(1), c.kill(STORE, disk="old")
    mend()
    revive()
    time.sleep(3)
    restore()
    if within(15, lambda: all(map(c.has_facts, c.ids))):
        return True, "facts are served"
    return False, f"no confirmed change is lost, and yet: {c.call(2, 'GET', '/v1/facts')}"


main(check, game=f"-DLIVING {TALLY}")
