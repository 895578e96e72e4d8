"""For 20 s, steps cost so much that the servers have about nine tenths of the CPU that they need. Players lean on guards who stand still.

The servers share one core, and the view server and the players have the others. With --control the steps take half of that core.
It shows only in some runs.
"""

import http.client
import os
import re
import struct
import time
from collections import Counter
from typing import Any

from kit import Cluster, ip, main, need
from walls import WALL, Walls

CORES = sorted(os.sched_getaffinity(0))


class DearSteps(Cluster):
    def command(self, host: int) -> list[Any]:
        if host not in self.ids:
            return super().command(host)
        (self.work / "cost").write_bytes(bytes(4))
        return ["env", f"STEP_COST={self.work}/cost", "taskset", "-c", CORES[0], *super().command(host)]


def offers(c: Cluster) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for host in c.ids:
        link = http.client.HTTPConnection(ip(host), 7600, 10)
        link.request("GET", "/metrics", None, c.headers())
        for name, value in re.findall(r"^surefoot_(offers\w*(?:{cause=\"\w+\")?)\S* (\d+)", link.getresponse().read().decode(), re.MULTILINE):
            totals[name] += int(value)
    return dict(+totals)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    need("two cores", CORES[1:])
    os.sched_setaffinity(0, CORES[1:])
    walls = Walls(c, 28)
    c.say(f"{offers(c)}")
    with open(c.work / "cost", "r+b", buffering=0) as cost:
        cost.write(struct.pack("<I", 80 if is_control else 170))
        time.sleep(20)
        c.say(f"{offers(c)}")
        cost.seek(0)
        cost.write(bytes(4))
    time.sleep(3)
    return walls.verdict()


main(check, game=WALL, kind=DearSteps, settings={"gather_us": 500, "cluster.shards": 12})
