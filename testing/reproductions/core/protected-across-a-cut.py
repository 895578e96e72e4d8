"""Zones a, b and c have 1, 2 and 2 servers. The link between the servers of b and c fails.
If every shard is then called `protected`, the server in a is stopped with SIGTERM, as the guide allows. Play must go on.
With --equal, each zone has two servers, and all of zone a is killed. The control has no cut.

It shows only in some runs.
"""
import sys
import time

from kit import Cluster, main, need, within


def run(control):
    zones = "aabbcc" if "--equal" in sys.argv else "abbcc"
    c = Cluster({n: {"zone": zone} for n, zone in enumerate(zones, 1)}, {"cluster.shards": 30})
    a, b, other = ([n for n, it in enumerate(zones, 1) if it == zone] for zone in "abc")
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 31))
    control or c.cut(b, other)
    time.sleep(15)
    c.say(f"health {c.health()}")
    if not within(15, lambda: all(time.sleep(0.5) or c.is_protected() for _ in range(6))):
        return c.wrongs()  # The status warns, so it has promised nothing.
    c.say("for 3 s, every server has called every shard protected")
    c.cli("status")
    since = time.monotonic()
    c.kill(*a) if "--equal" in sys.argv else c.stop(*a)
    time.sleep(10)
    stopped = [it for it in c.pauses(since).values() if it > 2]
    c.say(f"health {c.health()}")
    return c.wrongs() + [f"every shard was protected, and then {len(stopped)} of 30 players paused, for up to {max(stopped)} s" for _ in stopped[:1]]


main(run)
