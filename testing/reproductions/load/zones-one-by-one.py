"""A cluster that is given zones by a rolling restart refuses logins, though its workers have most of their time to spare.

Six servers, each on a core of its own, have 900 players. Servers 1 and 2 are restarted with the zones `a` and `b`, and then 600 more players come.
The control restarts them without zones.

It shows only in some runs.
"""
import os
import signal
import time

import kit

SERVERS, FIRST, LATER = int(os.getenv("SERVERS", "6")), int(os.getenv("FIRST", "900")), int(os.getenv("LATER", "600"))
PLAY = 'duration_s = {}\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 5]'


def run(control):
    kit.need(f"{SERVERS + 2} cores", len(kit.CORES) >= SERVERS + 2)
    cluster = kit.Cluster(SERVERS, cores={n + 1: [kit.CORES[n]] for n in range(SERVERS)})
    cluster.play(PLAY.format(120), FIRST, "--lean=0.9", "--generators=1")
    kit.need("players", kit.within(20, lambda: cluster.ask("/v1/online")[1] == FIRST, 0.5))
    cluster.show()
    for server, zone in (1, "a"), (2, "b"):
        kit.need("an orderly stop", cluster.end(server, signal.SIGTERM) == 0)
        cluster.own[server] = {} if control else {"zone": zone}
        cluster.start(server)
        kit.need("a ready server", kit.within(30, lambda server=server: cluster.ask("/readyz", via=server)[0] == 200))
        time.sleep(2)
        kit.need("a protected cluster", kit.within(30, cluster.is_protected))
        cluster.show()
    time.sleep(3)
    lab = cluster.play(PLAY.format(10), LATER, "--lean=0.9", "--generators=1")
    time.sleep(9)
    cluster.show()
    busy = max(it["busy_percent"] for it in cluster.workers().values())
    report = lab.report()
    kit.say(f"{report['sessions_joined']} of {LATER} got in, with {report['joins_refused']} refusals")
    if report["joins_refused"] <= LATER // 100:
        return []
    kit.need("workers with time to spare", busy < 70)
    return [f"{report['joins_refused']} of {LATER} logins were refused while the busiest worker was {busy}% busy"]


kit.main(run)
