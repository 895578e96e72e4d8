"""One server of four cannot reach etcd. Twelve seconds later, the disk of another fills up. That one must hand its shards over,
and each of them has a follower that has etcd. In the control, every server reaches etcd."""
import subprocess
import time

import kit
from kit import ETCD, Cluster, main, need, sh, within


def run(control):
    small = kit.DIR / "small"
    sh(f"mkdir {small}; mount -t tmpfs -o size=64m tmpfs {small}")
    c = Cluster({1: {"data": small / "data"}, 2: {}, 3: {}, 4: {}}, {"cluster.shards": 48})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 121))
    time.sleep(3)
    control or c.cut([4], ETCD)
    time.sleep(12)
    since = time.monotonic()
    c.say("the disk of server 1 fills up")
    subprocess.run(f"cat /dev/zero > {small}/junk", shell=True, capture_output=True, check=False)
    need("a failed disk", within(10, lambda: "the disk has failed" in c.log(1)))
    time.sleep(20)
    stopped = [it for it in c.pauses(since).values() if it > 3]
    left = {it["id"]: [m["server"] for m in it["followers"]] for it in c.status(2)["shards"] if it["leader"]["server"] == 1}
    c.say(f"{c.health(2)} {c.conditions(2)}; the followers of the shards that server 1 still leads: {left}")
    return c.wrongs() + [f"server 1 kept {len(left)} shards, and {len(stopped)} of 120 players paused, for up to {max(stopped):.0f} s" for _ in stopped[:1]]


main(run)
