"""Every server has a subscriber with `local=true`. Server 2 stops hearing etcd, and server 1 is drained.

Right: each online player is in some server's frames, or its shard is among somebody's `missing_shards`.
With --control server 2 hears etcd.

It shows only in some runs.
"""

import http.client
import itertools
import json
import threading
import time
from collections import Counter

from kit import ETCD, Bug, Cluster, Crowd, NotReached, address, main, say, sh

PLAYERS, ALLOWED_S = range(1, 61), 0.5


def check(binaries, directory, is_control):
    def subscribe(server):
        link = http.client.HTTPConnection(address(server), 7600)
        link.request("GET", "/v1/feed?local=true&hz=20", headers={"Authorization": f"Bearer {cluster.key}"})
        for line in link.getresponse():
            frames.append((time.monotonic(), server, json.loads(line)))
            if is_over:
                return

    cluster, frames, is_over = Cluster(binaries, directory), [], False
    cluster.start_all()
    crowd = Crowd(cluster, PLAYERS).until_playing()
    time.sleep(3)
    cluster.settle()
    places = cluster.ask("/v1/locate", {"sessions": list(map(str, PLAYERS))})
    for server in cluster.ids:
        threading.Thread(target=subscribe, args=[server], daemon=True).start()
    time.sleep(1)
    if not is_control:
        sh(f"ip rule add from {address(ETCD)} to {address(2)} blackhole")
    cluster.begin("drain", 1, via=[1])
    time.sleep(2)
    before = dict(crowd.states)
    time.sleep(8)
    is_over, frames = True, list(frames)
    gaps = {}
    for player, place in zip(PLAYERS, places):
        has = lambda it, place=place, player=player: place["shard"] in it["missing_shards"] or any(int(one["session"]) == player for one in it["players"])
        times = [frames[0][0], *(at for at, _, it in frames if has(it)), frames[-1][0]]
        if crowd.states[player].inputs > before[player].inputs + 600:
            gaps[player] = max((b - a, a, b) for a, b in itertools.pairwise(times))
    if not gaps:
        raise NotReached("nobody played on")
    longest, start, end = max(gaps.values())
    senders = dict(Counter(server for at, server, _ in frames if start < at < end))
    say(f"{len(gaps)} played on. The longest absence was {longest:.2f} s, with so many frames by server: {senders}")
    if absent := [it for it, *_ in gaps.values() if it > ALLOWED_S]:
        raise Bug(f"{len(absent)} playing players were in no frame and no `missing_shards` for up to {max(absent):.1f} s")
    return "everybody was always accounted for"


main(check)
