"""Three servers have a core each, and 24 players. Every step then takes so long, about 1.2 ms, that the fullest has nine tenths of the CPU that it needs.

No input may be dropped (T6). With --control that server needs about half of its core. It shows only in some runs.
"""

import http.client
import os
import re
import struct
import time
from typing import Any

from kit import Cluster, Crowd, ip, main, need
from walls import WALL

PLAYERS = 24
CORES = sorted(os.sched_getaffinity(0))


class DearSteps(Cluster):
    def command(self, host: int) -> list[Any]:
        if host not in self.ids:
            return super().command(host)
        (self.work / "cost").write_bytes(bytes(4))
        return ["env", f"STEP_COST={self.work}/cost", "taskset", "-c", CORES[host % len(CORES)], *super().command(host)]


def fillers(c: Cluster) -> int:
    total = 0
    for host in c.ids:
        link = http.client.HTTPConnection(ip(host), 7600, 10)
        link.request("GET", "/metrics", None, c.headers())
        total += sum(map(int, re.findall(r"^surefoot_fillers_total\S* (\d+)", link.getresponse().read().decode(), re.MULTILINE)))
    return total


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("three cores", CORES[2:])
    Crowd(c, range(1, PLAYERS + 1))
    time.sleep(2)
    loads = lambda: [(it["sessions"], it["busy_percent"], it["level"]) for server in c.status()["servers"] for it in server["loads"]]
    before, cost_us = fillers(c), (5_000 if is_control else 10_300) // max(loads())[0]
    c.say(f"a step now takes {cost_us} us")
    with open(c.work / "cost", "r+b", buffering=0) as cost:
        cost.write(struct.pack("<I", cost_us))
    for _ in range(6):
        time.sleep(4)
        c.say(f"{fillers(c) - before} fillers. Sessions, busy percent and level: {loads()}")
    dropped = fillers(c) - before
    return not dropped, f"fillers took {dropped} of about {PLAYERS * 2400} ticks"


main(check, game=WALL, kind=DearSteps, settings={"gather_us": 500, "cluster.shards": 12})
