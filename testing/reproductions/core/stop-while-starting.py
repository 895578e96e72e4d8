"""A game has facts. All servers are stopped with SIGTERM. They are started while the player store is out of reach, and get SIGTERM
again as soon as etcd lists their new start. Then the store is back and they start once more. Play must resume with no operator.
In the control, the second SIGTERM comes only once they answer the API."""
import json
import subprocess
import time

from kit import ETCD, STORE, Cluster, ip, main, need, within


def incarnations():
    get = ["etcdctl", f"--endpoints={ip(ETCD[0])}:2379", "get", "--prefix", "surefoot/member/", "--print-value-only"]
    return [json.loads(it)["incarnation"] for it in subprocess.check_output(get, text=True).splitlines() if it]


def run(control):
    c = Cluster({1: {}, 2: {}, 3: {}}, {"cluster.shards": 16}, has_facts=True)
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 17))
    time.sleep(2)
    need("an orderly stop", c.stop(1, 2, 3) == [0, 0, 0])
    mend = c.cut([1, 2, 3], [STORE])
    c.start(1, 2, 3)
    need("servers that register", within(30, lambda: incarnations() == [2, 2, 2], 0.02))
    c.say("all have registered")
    if control:
        need("servers that answer", within(30, lambda: all(c.status(it)["shards"] for it in (1, 2, 3))))
    c.stop(1, 2, 3)
    mend()
    c.start(1, 2, 3)
    if within(30, c.is_protected):
        return c.wrongs()
    c.cli("status")
    return [f"no server was ended but by SIGTERM, and 30 s after the start the shards are {c.health()}"]


main(run)
