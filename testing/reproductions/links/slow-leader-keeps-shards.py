"""What server 3 of four sends to the other servers is held up ever longer, as by a queue that fills: from 0 to DELAY_MS (2000), by 0.6 s a second.
Nothing is dropped. JITTER (0) is the share by which a datagram's delay varies, and then datagrams overtake each other. Nothing else fails.
No player may pause for over 2 s (T3), and the server must give its shards up (O23). The control has the same line, with 1 ms.
It needs vde-switch and vde-wirefilter.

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
    most, jitter = 1 if control else int(os.getenv("DELAY_MS", "2000")), float(os.getenv("JITTER", "0"))
    c = Cluster({n: {} for n in range(1, 5)}, {"cluster.shards": 64})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 121))
    line = Line(kit.DIR).set(0)
    line.carry([3], [1, 2, 4], both_ways=False)
    report = watch(c, 3, 1)
    time.sleep(3)
    since = time.monotonic()
    c.say(f"the delay grows to {most} ms: {c.conditions(1)}")
    for ms in [*range(0, most, 30), most]:
        line.set(ms, ms * jitter, reorder=jitter > 0), time.sleep(0.05)
    for _ in range(7):
        time.sleep(2), c.say(f"{c.conditions(3)[3]} {c.health(1)}")
    report()
    long = [it for it in c.pauses(since).values() if it > 2]
    c.say(f"the longest pause is {max(c.pauses(since).values(), default=0)} s")
    return c.wrongs() + [f"{len(long)} of 120 players paused for over 2 s, and up to {max(long)} s" for _ in long[:1]]


main(run)
