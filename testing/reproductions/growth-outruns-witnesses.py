"""growth-outruns-witnesses.py BIN_DIR [--control]

Servers 1 and 2 of three are cut off from etcd, and two more join, of which one restarts. The first two confirm a fact by themselves,
and die as the store goes back. The other three must not believe that store. With --control nobody is cut off from etcd: the fact
is then refused, and the three must go on.
"""

import time

from kit import STORE, TALLY, Cluster, cluster, main, need, within


def put(c: Cluster, name: str, x: int) -> bool:
    return bool(c.call(1, "PUT", f"/v1/facts/{name}", {"min_mm": [x, 0, 0], "max_mm": [x + 1000, 1000, 1000], "hex": "01" * 24})[0] == 200)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("a first fact", within(20, lambda: put(c, "first", 0)))
    c.copy_disk(STORE)
    if not is_control:
        c.cut([1, 2], cluster.ETCD)
    c.names |= {4: 4, 5: 5}
    c.start(4)
    c.start(5)
    need("the newcomers serve facts", within(30, lambda: c.has_facts(4) and c.has_facts(5)))
    c.kill(5)()
    need("also after a restart", within(30, lambda: c.has_facts(5)))
    time.sleep(2)
    mend = c.cut([1, 2, STORE], [3, 4, 5])
    is_confirmed = within(5, lambda: put(c, "door", 10_000))
    c.kill(1, 2)
    restore = c.kill(STORE, disk="old")
    mend()
    restore()
    is_believed = within(10, lambda: any(map(c.has_facts, [3, 4, 5])))
    verdict = f"the door was {'' if is_confirmed else 'not '}confirmed, and the store without it is {'' if is_believed else 'not '}believed"
    if is_control:
        return bool(is_believed and not is_confirmed), verdict
    return not (is_confirmed and is_believed), verdict


main(check, game=f"-DLIVING {TALLY}")
