"""Workers that share their cores refuse logins at a few hundred players, though they can serve more on time.

Three servers have a core each, and one busy loop beside each. 1,500 players come. The control has `node.admit = "everyone"`, to show the room.

It shows only in some runs.
"""

import os
import subprocess
import sys
import time
from typing import Any

from kit import LoadedCluster, main, need

CORES = sorted(os.sched_getaffinity(0))


class PinnedCluster(LoadedCluster):
    """Each server has a core. Everything else shares the rest."""

    def spawn(self, host: int, command: list[Any], **how: Any) -> subprocess.Popen[Any]:
        os.sched_setaffinity(0, need("more cores", CORES[3:]))
        return super().spawn(host, ["taskset", "-c", CORES[host - 1], *command] if host in self.ids else command, **how)


def check(c: PinnedCluster, is_control: bool) -> tuple[bool, str]:
    for server in c.ids:
        c.spawn(server, ["sh", "-c", "while :; do :; done"])
    await_report = c.play('duration_s = 16\nmeasure_from_s = 9\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 8]', 1500, "--generators=3")
    time.sleep(15)
    c.show()
    report = await_report()
    c.say(f"{report['sessions_joined']} got in, and {report['on_time_share']:.2%} of their inputs were on time")
    return report["joins_refused"] <= 15, f"{report['joins_refused']} of 1,500 logins were refused"


main(check, kind=PinnedCluster, settings={"cluster.shards": 96, "node.admit": "everyone" if "--control" in sys.argv else "measured"})
