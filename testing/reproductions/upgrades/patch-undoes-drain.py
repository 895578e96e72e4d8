"""Two servers of five are drained, and `drain` says that they can be stopped. A patch comes before they are powered off.

With --control, there is no patch.
"""

import time

from kit import Bug, Crowd, main, say

DRAINED = (4, 5)


def check(cluster, control):
    build = cluster.build("v1")
    cluster.open(build, servers=5, settings=["cluster.shards=40"])
    for server in DRAINED:
        cluster.cli("drain", server)
    pids = [cluster.servers[it].pid for it in DRAINED]
    if not control:
        build = cluster.build("v2", VERSION=2)
        cluster.patch(build)
    crowd = Crowd(cluster, build, range(1, 61)).until_playing()
    for _ in range(30):
        time.sleep(1)
        shards = cluster.ask("/v1/status")["shards"]
        sets = [[peer["server"] for peer in [it["leader"], *it["followers"]] if peer] for it in shards]
        led, held = sum(it[0] in DRAINED for it in sets), sum(bool(set(it) & set(DRAINED)) for it in sets)
        if sum(it[0] in DRAINED and set(DRAINED) <= set(it) for it in sets) >= 2:
            break
    say(f"the drained processes {pids} lead {led} shards, and hold {held}, of {len(shards)}")
    for server in DRAINED:
        cluster.servers[server].kill()
    time.sleep(5)
    say(f"their machines are powered off: {(health := cluster.health())}")
    crowd.leave()
    if held:
        raise Bug(f"drained servers, which nobody restarted, took {held} shards, and {health.get('stalled', 0)} then stalled")


main(check)
