"""Each datagram that server 3 of four sends to the other servers takes between 75 and 225 ms, so they overtake each other. Nothing is dropped.
No player may pause for over 2 s (T3). The control has a steady 225 ms. It needs vde-switch and vde-wirefilter.

It shows only in some runs.
"""
import sys
import time

sys.dont_write_bytecode = True
import kit
from kit import Cluster, main, need, within
from lines import Line, watch


def run(control):
    most, jitter = (225, 0) if control else (150, 0.5)
    c = Cluster({n: {} for n in range(1, 5)}, {"cluster.shards": 24})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 61))
    line = Line(kit.DIR).set(0)
    line.carry([3], [1, 2, 4], both_ways=False)
    report = watch(c, 3, 1)
    time.sleep(3)
    since = time.monotonic()
    c.say(f"the delay grows to {most} ms: {c.conditions(1)}")
    for ms in [*range(0, most, 30), most]:
        line.set(ms, ms * jitter, reorder=jitter > 0), time.sleep(0.05)
    for _ in range(10):
        time.sleep(2), c.say(f"{c.conditions(3)[3]} {c.health(1)}")
    report()
    long = [it for it in c.pauses(since).values() if it > 2]
    c.say(f"the longest pause is {max(c.pauses(since).values(), default=0)} s")
    return c.wrongs() + [f"{len(long)} of 60 players paused for over 2 s, and up to {max(long)} s" for _ in long[:1]]


main(run)
