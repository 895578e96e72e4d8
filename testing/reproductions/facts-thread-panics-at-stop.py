"""A game with facts. Server 1 cannot reach the other servers' HTTP ports. It is started and stopped with SIGTERM, up to four times.
It must not panic (O25, docs/recover/runbook.md). The control has no cut.

It shows only in some runs.
"""

import re
import time

from kit import LEDGER, Cluster, main, need, within


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    c.stop(1)
    if not is_control:
        c.cut([1], [2, 3], only="tcp")
    for _ in range(4):
        c.start(1)
        need("a server that serves", within(20, lambda: c.status(1).get("shards")))
        time.sleep(1.5)
        c.stop(1)
        if found := re.search(r"thread .* panicked.*\n.*", c.log(1)):
            return False, f"it exits with {c.exits[0]}, after {found[0]!r}"
    return True, "it never panicked"


main(check, game=f"-DFACT_SLOTS=1 {LEDGER}", settings={"cluster.shards": 12, "node.admit": "measured"})
