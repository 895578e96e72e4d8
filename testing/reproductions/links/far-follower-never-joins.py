"""Five servers. Server 5 comes back behind a link with a round trip of 400 ms (ONE_WAY_MS=200). It is `fit`, and every shard is `protected`.
12 s later server 1 crashes. Three sound servers are left, so every shard must be `protected` again after 10 s (T3). The script allows 20.
The control has the same line, with a round trip of 2 ms. It needs vde-switch and vde-wirefilter.

It shows only in some runs.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
import kit
from kit import Cluster, main, need, within
from lines import Line, watch


def run(control):
    c = Cluster({n: {} for n in range(1, 6)}, {"cluster.shards": 30})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 61))
    c.stop(5)
    Line(kit.DIR).set(1 if control else float(os.getenv("ONE_WAY_MS", "200"))).carry([5], [1, 2, 3, 4])
    report = watch(c, 5, 2)
    c.start(5), time.sleep(12)
    need("a protected cluster in play", within(30, c.is_protected))
    c.kill(1), time.sleep(2)
    is_protected = within(18, lambda: set(c.health(2)) == {"protected"})
    report(), c.say(f"conditions {c.conditions(2)}")
    return c.wrongs() + [f"20 s after the crash, the shards are {c.health(2)}"] * (not is_protected)


main(run)
