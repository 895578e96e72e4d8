"""A server that is over its `on_time_limit` hands a shard only to a calm server with room, whatever else is wrong with it.

Three servers have the players that admission lets in. Steps get dearer until they are 70% busy, and dearer still on server 2, until it says `lacks_room`. Then $ACTION:
  drain (the default)  `surefoot drain 2` must succeed
  stop                 SIGTERM must hand its shards over within 10 s
The control leaves server 2 as quick as the others. $SHARDS is the number for each server.

It shows only in some runs: a server whose limit falls to 0, or ends, hands its shards over.
It shows only in some runs.
"""
import os
import time

import kit

ACTION, STEP_US = os.getenv("ACTION", "drain"), 6
SCENARIO = 'duration_s = 66\n[[population]]\nname = "players"\nshare = 1.0\njoin_s = [0, 8]\n'


def slow_down(cluster, until, control):
    """Keeps the others about 70% busy. Returns whether server 2 is late, with a limit above 0 and more players than that."""
    step_us = dict.fromkeys(cluster.servers, STEP_US)
    while kit.now() < until:
        workers = cluster.workers()
        is_held = workers[2].get("on_time_limit") and workers[2].get("lacks_room")
        if is_held and workers[2]["busy_percent"] > 97 and workers[2]["level"] > 1:
            # A server that is being drained follows nothing, which must not make it punctual again.
            cluster.cost(step_us[2] + 0.5, 2)
            return True
        is_set = all(workers[n]["busy_percent"] > 64 for n in (1, 3))
        for n, it in workers.items():
            if n != 2 or control:
                step_us[n] += (70 - it["busy_percent"]) / 15
            elif is_set and it["level"] < 2:
                step_us[n] += 1.5 if it["busy_percent"] < 90 else 0.5
            cluster.cost(max(step_us[n], 0), n)
        os.getenv("VERBOSE") and cluster.show()
        time.sleep(0.7)


def run(control):
    cluster = kit.pinned(3, STEP_US, shards_each=int(os.getenv("SHARDS", "3")))
    lab, began = cluster.play(SCENARIO, 1500, "--generators=1", "--rigour=safety"), kit.now()
    time.sleep(11)
    cluster.show()
    kit.need("a late server with no room elsewhere", slow_down(cluster, began + (18 if control else 40), control) or control)
    cluster.show(ACTION)
    struck, wrong = kit.now() - began, []
    if ACTION == "drain":
        tool = cluster.tool("drain", 2)
        said = tool.communicate(timeout=25)[0]
        kit.say(said)
        time.sleep(10)
        cluster.show()
        if shards := cluster.workers()[2]["shards"]:
            wrong.append(f"`drain` exited with {tool.returncode}, and 10 s later the server still led {shards} shards")
    else:
        code, took = cluster.end(2, 15), kit.now() - began - struck
        kit.say(f"it exited with {code} after {took:.1f} s:", cluster.log(2)[-600:])
        wrong += [f"the stop handed nothing over, took {took:.0f} s, and exited with {code}"] * (took > 10)
    kit.need("a limit that stays above 0", wrong or control or "on_time_limit=0" not in cluster.log(2).split("draining")[-1])
    report = lab.report()
    pause = max(it["pause_max_ms"] for it in report["seconds"][int(struck):])
    kit.say(f"the longest pause was {pause:.0f} ms, with {report['corrections']} corrections")
    wrong += [f"players paused for {pause / 1000:.1f} s"] * (pause > 2000)
    return wrong + [f"{report[it]} {it}" for it in ("violations", "sessions_lost") if report[it]] + cluster.ended()


kit.main(run)
