"""A server that was ejected, and has recovered, gets no shard back while the others are short of CPU.

Four servers are about 55% busy. Server 2 stalls until it has given its shards away, and is then well again. Two seconds later
server 3 crashes, which leaves two servers with more than they can serve on time. With TRIGGER=load nobody crashes, and steps get dearer instead.
The manual has server 2 take shards again after 7 s, or 20 s in a noisy fleet. The script allows $WAIT_S, 45 s.
In the control, server 2 is also restarted after its stalls, so that it has forgotten them.
"""
import os
import time

import kit

WAIT_S, STEP_US, PLAYERS = int(os.getenv("WAIT_S", "45")), 25, 660


def run(control):
    cluster = kit.pinned(4, STEP_US)
    scenario = f'duration_s = {WAIT_S + 40}\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 6]\n'
    lab, began = cluster.play(scenario, PLAYERS, "--generators=1", "--rigour=safety"), kit.now()
    time.sleep(10)
    cluster.show("server 2 stalls")
    neighbour = cluster.stall(2, 40_000, 100_000)
    kit.need("an ejection", kit.within(22, lambda: cluster.workers()[2]["shards"] <= 2, 0.5))
    neighbour.kill()
    well = kit.now()
    if control:
        cluster.end(2, 15), cluster.start(2)
    else:
        time.sleep(2)
    cluster.show("server 2 is well")
    if os.getenv("TRIGGER") == "load":
        cluster.cost(1.55 * STEP_US)
    else:
        cluster.end(3)
        cluster.cost(1.1 * STEP_US)
    is_back = lambda: cluster.workers()[2]["sessions"] > PLAYERS / 8
    while kit.now() < well + WAIT_S and not is_back():
        cluster.show(f"{kit.now() - well:.0f} s after the stalls")
        time.sleep(3)
    cluster.show(f"{kit.now() - well:.0f} s after the stalls")
    if is_back():
        return cluster.ended()
    workers, ended = cluster.workers(), int(kit.now() - began)
    others = [workers[n]["busy_percent"] for n in cluster.servers if n != 2]
    kit.need("a fit server 2 beside busy ones", workers[2]["condition"] == "fit" and min(others) > 80)
    on_time = [it["on_time_share"] or 0 for it in lab.report()["seconds"][ended - 15:ended]]
    return [(f"{WAIT_S} s after its stalls, server 2 is fit and {workers[2]['busy_percent']}% busy with {workers[2]['sessions']} players. "
            f"The others are {others}% busy, and {100 * sum(on_time) / len(on_time):.0f}% of the last 15 s of inputs were on time")]


kit.main(run)
