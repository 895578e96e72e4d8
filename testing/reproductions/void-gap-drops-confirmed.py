"""void-gap-drops-confirmed.py BIN_DIR [--control]

Servers 1 and 2 of three confirm a fact. Server 1 is then frozen, server 2 gets an empty disk, and the store comes back as an older
copy. The store restarts once more, and another fact changes. Server 1 thaws with the confirmed fact in its memory, and drops it.
With --control the store does not restart that second time.
"""

import time

from kit import STORE, TALLY, Cluster, main, need, within


def put(c: Cluster, server: int, name: str, x: int) -> bool:
    status, answer = c.call(server, "PUT", f"/v1/facts/{name}", {"min_mm": [x, 0, 0], "max_mm": [x + 1000, 1000, 1000], "hex": "01" * 24})
    c.say(f"putting {name} gets {status}: {answer}")
    return bool(status == 200)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("facts are served", within(10, lambda: all(map(c.has_facts, c.ids))))
    need("a first fact", put(c, 1, "first", 0))
    time.sleep(1)
    c.copy_disk(STORE)
    thaw_third = c.freeze(3)
    need("the door is confirmed", within(5, lambda: put(c, 1, "door", 10_000)))
    thaw_first = c.freeze(1)
    start_second, restore = c.kill(2, disk="empty"), c.kill(STORE, disk="old")
    thaw_third()
    restore()
    start_second()
    # They may refuse, since the frozen server and the empty disk could have confirmed a change.
    do_serve = within(20, lambda: c.has_facts(2) and c.has_facts(3))
    if not is_control:
        c.kill(STORE)()
        time.sleep(1)
    is_changed = within(20 if do_serve else 5, lambda: put(c, 3, "other", 20_000))
    need("another change is confirmed", is_changed or not do_serve)
    thaw_first()
    need("facts are served again", within(20, lambda: all(map(c.has_facts, c.ids))))
    time.sleep(3)
    names = {server: [it["name"] for it in c.call(server, "GET", "/v1/facts")[1]] for server in c.ids}
    return all("door" in it for it in names.values()), f"the door was confirmed, and no loss accepted; the servers have {names}"


main(check, game=f"-DLIVING {TALLY}")
