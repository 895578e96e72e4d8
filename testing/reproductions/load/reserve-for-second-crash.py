"""While one of three servers is down, logins are refused by workers that have about half of their time to spare.

Three servers have a core each, and 1,200 players. One is killed, and 5 s later 400 more come. The control kills none.

It shows only in some runs.
"""
import time

import kit

PLAY = 'duration_s = {}\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 4]'


def run(control):
    cluster = kit.Cluster(3, cores={n + 1: [kit.CORES[n]] for n in range(3)})
    cluster.play(PLAY.format(60), 1200, "--lean=0.9", "--generators=2")
    kit.need("players", kit.within(12, lambda: cluster.ask("/v1/online")[1] == 1200, 0.5))
    time.sleep(3), cluster.show()
    control or cluster.end(1)
    time.sleep(5), cluster.show()
    lab = cluster.play(PLAY.format(7), 400, "--lean=0.9", "--generators=1")
    time.sleep(6), cluster.show()
    busy, refused = max(it["busy_percent"] for it in cluster.workers().values()), lab.report()["joins_refused"]
    kit.need("workers with time to spare", refused <= 4 or busy < 70)
    return [f"{refused} of 400 logins were refused while the busiest worker was {busy}% busy"] * (refused > 4)


kit.main(run)
