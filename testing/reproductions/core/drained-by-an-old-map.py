"""Server 4 is stopped. Server 1 loses etcd. Server 4 starts again and gets shards. An operator then drains it, with all four addresses
in --cluster. If that exits with 0, server 4 must hold no shard. In the control, server 1 keeps etcd."""
import time

from kit import ETCD, Cluster, main, need, within


def run(control):
    c = Cluster({1: {}, 2: {}, 3: {}, 4: {}}, {"cluster.shards": 128})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 33))

    def held():
        sets = [it["active"] for it in need("etcd's records", c.placements()).values()]
        return sum(it["leader"]["server"] == 4 for it in sets), sum(m["server"] == 4 for it in sets for m in it["followers"])

    c.stop(4), time.sleep(2)
    control or c.cut([1], ETCD)
    time.sleep(6), c.start(4)
    need("shards on server 4", within(30, lambda: held()[0] >= 5, 0.5))
    time.sleep(5)
    c.say(f"by etcd, server 4 leads and follows {held()}: {c.conditions(2)}")
    code, _ = c.cli("drain", 4, via=[1, 2, 3, 4])
    led, followed = held()
    time.sleep(10)
    c.say(f"ten seconds later, it leads and follows {held()}")
    return c.wrongs() + [f"drain exited with 0 while the server led {led} shards and followed {followed}"] * (code == 0 and led + followed > 0)


main(run)
