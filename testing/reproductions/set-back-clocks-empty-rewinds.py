"""Players stand still while all servers' clocks are set back by 5 s, as when a time server is corrected. Ten seconds later, a backend
rewinds to where each stands: at the cluster's time, and at the player's own, which is the moment that its neighbours draw.

With --control the clocks are left alone.
"""

import http.client
import json
import struct
import time
import tomllib
from collections import Counter
from typing import Any

from kit import Cluster, ip, main, need, within
from walls import VIEW, WALL, Walls


class Clocks(Cluster):
    def start(self, host: int) -> None:
        if host in self.ids:
            self.set_clock(host, 0)
        super().start(host)


def rewind(c: Cluster, lane: int, moment: int) -> tuple[int, Any]:
    """Asks again after 503, as the manual says."""
    key = tomllib.loads(c.secrets.read_text())["views"][0]
    for _ in range(200):
        link = http.client.HTTPConnection(ip(VIEW), 7699, 3)
        link.request("GET", f"/v1/rewind?at_mm=0,0,{lane * 100_000}&radius_mm=300&world_time={moment}", None, {"Authorization": f"Bearer {key}"})
        answer = link.getresponse()
        if answer.status != 503:
            break
        time.sleep(0.05)
    return answer.status, json.load(answer)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    Walls(c, 4)
    now = lambda: int(c.must(1, "GET", "/v1/time", None, 10)["world_time"])
    if not is_control:
        for host in c.ids:
            c.set_clock(host, -5)
        need("the date goes back", within(10, lambda: now() < time.time() * 100 - 400))
    time.sleep(10)
    outcomes: Counter[str] = Counter()
    for lane in range(4):
        for whose in "the cluster's", "its own":
            state = c.must(1, "POST", "/v1/read", {"sessions": [100 + lane]})[0]["state"]
            moment = (struct.unpack_from("<40xQ", bytes.fromhex(state))[0] if whose == "its own" else now()) - 30
            status, answer = rewind(c, lane, moment)
            c.say(f"guard {100 + lane}, at {whose} time: {status} {str(answer)[:150]}")
            is_whole = status == 200 and not answer["trailing"] and not answer["missing_shards"]
            outcomes["found" if answer.get("players") else "empty, and said to be whole" if is_whole else "not known"] += 1
    need("an answer", set(outcomes) != {"not known"})
    return "empty, and said to be whole" not in outcomes, f"the rewinds were {dict(outcomes)}"


main(check, game=WALL, kind=Clocks, settings={"gather_us": 500})
