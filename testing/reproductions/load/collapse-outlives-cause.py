"""A short trouble starts a collapse that goes on, on links that are enough for play.

Three servers have 3,000 players, on eight cores in all. Each may receive 80% of the bytes that it has been receiving, which T6 covers. For 6 s that falls to 25%.
From 8 s after that, play must be back. The control has 80% all the time.
$SHARE replaces the 80%, $PLAYERS the 3,000, and $ADMIT `everyone`.
With $TRIGGER=players, the links stay as they are, and the players' datagrams are lost for 3 s.

It shows only in some runs.
"""
import os
import subprocess
import time

import kit

SERVERS, PLAYERS, SHARE, QUEUE_MS = 3, int(os.getenv("PLAYERS", "3000")), float(os.getenv("SHARE", "0.8")), int(os.getenv("QUEUE_MS", "300"))


def strike(cluster, limit):
    if os.getenv("TRIGGER") == "players":
        rule = "table ip cut { chain in { type filter hook input priority 0; udp dport 10000-10999 drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        time.sleep(3)
        subprocess.check_call(["nft", "delete", "table", "ip", "cut"])
    else:
        limit(0.25), time.sleep(6), limit(SHARE)


def run(control):
    cluster = kit.Cluster(SERVERS, {"node.admit": os.getenv("ADMIT", "everyone")})
    cluster.meter()
    lab, began = cluster.play('duration_s = 42\n[[population]]\nname = "players"\nshare = 1.0', PLAYERS, f"--generators={2 + PLAYERS // 1000}", "--rigour=safety"), kit.now()
    kit.need("players", kit.within(8, lambda: cluster.ask("/v1/online")[1] == PLAYERS, 0.5))
    time.sleep(max(0, began + 7 - kit.now()))
    kit.say("what the players sent to all servers in a second:", cluster.from_players(1))
    usual = cluster.arriving(2)
    kit.say("bytes, datagrams and drops a second, with no limit:", usual[SERVERS])
    limit = lambda share: [cluster.limit(n, share * size, QUEUE_MS) for n, (size, *_) in usual.items()]
    limit(SHARE)
    cluster.show(cluster.arriving(2)[SERVERS])
    control or strike(cluster, limit)
    ended = kit.now() - began
    while kit.now() < began + 35:
        cluster.show(cluster.arriving(3)[SERVERS])
    kit.say("what the players sent to all servers in a second:", cluster.from_players(1))
    before = cluster.counters(SERVERS)
    time.sleep(1)
    kit.say("one server's counts in a second:", {k: int(v - before.get(k, 0)) for k, v in cluster.counters(SERVERS).items() if v - before.get(k, 0) >= 1})
    lifted = kit.now() - began
    limit(50)
    report = lab.report()
    applied = [round(it["inputs_applied"] / PLAYERS) for it in report["seconds"]]
    kit.say(f"the trigger ended at {ended:.0f} s. Percent of inputs applied in each second:", applied)
    judged = kit.need("time to judge", applied[int(ended) + 8 : min(int(lifted) - 1, 41)])
    share = sum(judged) / len(judged)
    wrong = [f"only {share:.0f}% of inputs were applied from 8 s to {8 + len(judged)} s after the trigger had ended"] * (share < 80)
    return wrong + [f"{report[it]} {it}" for it in ("violations", "sessions_lost") if report[it]] + cluster.ended()


kit.main(run)
