"""Two clusters share an etcd. The live one has the default prefix, `surefoot/`, and a staging cluster has `surefoot/staging/`.
A server of the staging cluster is stopped and retired. Then one server of the live cluster crashes, and its players must go on.
With --restart, that prefix is `surefoot/cluster-2/`, and the live cluster must come back from an orderly stop of all its servers.
In the control, the staging cluster's prefix is `staging/`."""
import sys
import time

from kit import STORE, Cluster, ip, main, need, within


def run(control):
    c = Cluster({1: {}, 2: {}, 3: {}, 4: {}}, {"cluster.shards": 16})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 33))

    staging, its_store, restarts = {}, STORE + 1, "--restart" in sys.argv
    prefix = "staging/" if control else "surefoot/cluster-2/" if restarts else "surefoot/staging/"
    c.spawn(its_store, [c.program, "store", f"--bind={ip(its_store)}:7800", f"--data={c.data(its_store)}", f"--secrets={c.secrets}"])
    for host in 11, 12, 13:
        c.own[host] = {"coordinator.prefix": prefix, "store.url": f"surefoot://{ip(its_store)}:7800", "node.founding_servers": 3}
        staging[host] = c.spawn(host, c.command(host))
    is_refused = lambda: all(it.poll() is not None for it in staging.values())
    need("a staging cluster", within(30, lambda: is_refused() or c.health(11) == {"protected": 16}))
    if not is_refused():  # To refuse such a prefix would be a cure too.
        c.say("both clusters are protected")
        staging[13].terminate(), staging[13].wait()
        need("a retirement", within(20, lambda: time.sleep(2) or c.cli("retire", 13, via=[11])[0] == 0))
        time.sleep(12)

    c.say(f"the live cluster: {c.health()}, { {c.status(it).get('coordinator_trouble') for it in c.up()} }")
    if restarts:
        c.stop(1, 2, 3, 4), c.start(1, 2, 3, 4)
        is_back = within(20, lambda: len(c.up()) == 4 and c.is_protected() and len(c.up()) == 4)
        return [] if is_back else [f"after an orderly stop, {len(c.up())} of 4 servers run: {c.log(1).splitlines()[-1][:160]}"]
    since = time.monotonic()
    c.kill(1)
    time.sleep(10)
    stopped = [it for it in c.pauses(since).values() if it > 2]
    c.say(f"the live cluster: {c.health()}")
    if stopped:
        c.start(1)
        c.say(f"protected within 15 s of that server's return: {bool(within(15, c.is_protected))}, {c.health(2)}")
    return c.wrongs() + [f"after one crash, {len(stopped)} of 32 players paused for all {max(stopped):.0f} s" for _ in stopped[:1]]


main(run)
