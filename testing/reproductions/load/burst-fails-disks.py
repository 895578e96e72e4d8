"""Ordinary API requests use up the servers' file descriptors, and their disks fail for good.

Six servers have Linux's usual soft limit of 1,024 descriptors. For 40 s, a backend keeps 300 connections to each, well within the 512
that a server allows, and sends a small /v1/read on all of them about once a second. The control has 25 connections.
The game is `heavy` only so that the disks begin a new segment every few seconds. Then nobody asks anything for 30 s.

It shows only in some runs.
"""
import os
import threading
import time

import kit

SERVERS, REQUESTS, PLAYERS = int(os.getenv("SERVERS", "6")), int(os.getenv("REQUESTS", "300")), 240


def run(control):
    cluster = kit.Cluster(SERVERS, descriptors=int(os.getenv("DESCRIPTORS", "1024")), game="heavy")
    lab = cluster.play('duration_s = 76\n[[population]]\nname = "players"\nshare = 1.0', PLAYERS, "--generators=1")
    kit.need("players", kit.within(15, lambda: cluster.ask("/v1/online")[1] == PLAYERS))
    body, end = {"sessions": [str(it) for it in range(1, 25)]}, kit.now() + 40

    def backend(server):
        send = cluster.pool(server, 25 if control else REQUESTS)
        while kit.now() < end:
            send("/v1/read", body), time.sleep(0.5)

    [threading.Thread(target=backend, args=[it], daemon=True).start() for it in cluster.servers]
    while kit.now() < end:
        time.sleep(5), cluster.show("descriptors:", [cluster.open_files(it) for it in cluster.servers])
    time.sleep(30)
    cluster.show("descriptors:", [cluster.open_files(it) for it in cluster.servers])
    wrong = cluster.ended()
    for n in cluster.servers:
        kit.say(n, cluster.ask("/healthz", via=n)[0], [it[:220] for it in cluster.log(n).splitlines() if "ERROR" in it and "secrets" not in it][:1])
    unfit = {n: it["condition"] for n, it in kit.need("a status", cluster.workers()).items() if it["condition"] != "fit"}
    wrong += [f"30 s after the last request, these servers are still unfit: {unfit}, and the shards are {cluster.health()}"] * bool(unfit)
    report = lab.report()
    kit.say("inputs applied in each fifth second:", [it["inputs_applied"] for it in report["seconds"][::5]])
    return wrong + [f"{report[it]} {it}" for it in ("violations", "sessions_lost", "sessions_unanswered") if report[it]]


kit.main(run)
