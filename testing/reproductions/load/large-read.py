"""One /v1/read of players who have many commands takes more memory than deploy/kubernetes gives a server.

32 offline players are sent 4,000 commands each. One request then names each of them 128 times, which stands for 4,096 such players.
The control asks for 64 at a time.

It shows only in some runs.
"""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import kit

PLAYERS, COMMANDS, LIMIT_MB = int(os.getenv("PLAYERS", "32")), int(os.getenv("COMMANDS", "4000")), 2048


def run(control):
    cluster = kit.Cluster(3)
    lab = cluster.play('duration_s = 30\n[[population]]\nname = "players"\nshare = 1.0', 150, "--generators=1", "--rigour=safety")

    def send(player):
        batch = [{"session": str(player), "key": f"key-{it}", "command": {"teleport": {"x": 0, "y": 200, "z": 0}}} for it in range(COMMANDS)]
        kit.need("confirmed commands", cluster.ask("/v1/commands", batch, via=1 + player % 3, timeout=60)[0] == 200)

    list(ThreadPoolExecutor(3).map(send, range(1, PLAYERS + 1)))
    time.sleep(3)
    kit.say("peak memory before, in MB:", [cluster.memory_mb(n, "VmHWM") for n in cluster.servers])
    sessions, answers = [str(1 + it % PLAYERS) for it in range(4096)], []

    def read():
        step = 64 if control else 4096
        for at in range(0, 4096, step):
            answers.append(cluster.ask("/v1/read", {"sessions": sessions[at : at + step]}, via=1, timeout=100, measures=True))

    reader, failed = threading.Thread(target=read), 0
    reader.start()
    while reader.is_alive():
        failed += cluster.ask("/healthz", via=1, timeout=1)[0] != 200
        time.sleep(0.5)
    peaks = [cluster.memory_mb(n, "VmHWM") for n in cluster.servers]
    kit.say(f"statuses { {it for it, _ in answers} }, {sum(size or 0 for _, size in answers) >> 20} MB; {failed} health checks failed; peak memory:", peaks)
    report = lab.report()
    kit.say("memory at the end:", [cluster.memory_mb(n) for n in cluster.servers], "longest pause:", report["pause_max_ms_outside_faults"], report["moves"])
    return [f"one read took a server's memory to {max(peaks)} MB"] * (max(peaks) > LIMIT_MB) + cluster.ended()


kit.main(run)
