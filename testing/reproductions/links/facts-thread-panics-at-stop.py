"""A game with facts. Server 1 cannot reach the other servers' HTTP ports. It is started and stopped with SIGTERM, up to four times.
It must not panic (O25, docs/runbook.md). The control has no cut.

It shows only in some runs.
"""
import re
import sys
import time

sys.dont_write_bytecode = True
from kit import Cluster, main, need, within


def run(control):
    c = Cluster({n: {} for n in (1, 2, 3)}, {"cluster.shards": 12}, has_facts=True)
    need("a protected cluster", within(30, c.is_protected))
    c.stop(1)
    control or c.cut([1], [2, 3], only="tcp")
    for _ in range(4):
        c.start(1)
        need("a server that serves", within(20, lambda: c.status(1)["shards"]))
        time.sleep(1.5)
        codes = c.stop(1)
        if found := re.search(r"thread .* panicked.*\n.*", c.log(1)):
            return [f"it exits with {codes[0]}, after {found[0]!r}"]
    return []


main(run)
