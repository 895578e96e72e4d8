"""Workers that share their cores refuse logins at a few hundred players, though they can serve more on time.

Three servers have a core each, and one busy loop beside each. 1,500 players come. The control has `node.admit = "everyone"`, to show the room.

It shows only in some runs.
"""
import time

import kit


def run(control):
    cluster = kit.Cluster(3, {"node.admit": "everyone" if control else "measured"}, cores={n + 1: [kit.CORES[n]] for n in range(3)})
    [cluster.run("rival", ["sh", "-c", "while :; do :; done"], [core]) for core in kit.CORES[:3]]
    lab = cluster.play('duration_s = 16\nmeasure_from_s = 9\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 8]', 1500, "--generators=3")
    time.sleep(11)
    before = cluster.cpu_s(1)
    time.sleep(4), cluster.show(f"server 1 ran for {25 * (cluster.cpu_s(1) - before):.0f}% of the time")
    report = lab.report()
    kit.say(f"{report['sessions_joined']} got in, and {report['on_time_share']:.2%} of their inputs were on time")
    return [f"{report['joins_refused']} of 1,500 logins were refused"] * (report["joins_refused"] > 15)


kit.main(run)
