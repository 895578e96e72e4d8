"""A short trouble starts a collapse that goes on, on links that are enough for play.

Three servers have 3,000 players, on eight cores in all. Each may receive 80% of the bytes that it has been receiving, which T6 covers. For 6 s that falls to 25%.
From 8 s after that, play must be back. The control has 80% all the time.
$SHARE replaces the 80%, $PLAYERS the 3,000, and $ADMIT `everyone`.
With $TRIGGER=players, the links stay as they are, and the players' datagrams are lost for 3 s.

It shows only in some runs.
"""

import json
import os
import subprocess
import time

from kit import LoadedCluster, cluster, main, need, sh, within

PLAYERS, SHARE, QUEUE_MS = int(os.getenv("PLAYERS", "3000")), float(os.getenv("SHARE", "0.8")), int(os.getenv("QUEUE_MS", "300"))


def meter(server: int) -> None:
    """Gives it a queue for the datagrams that it receives, as the lab's throttle does. That has no limit yet."""
    sh(f"""set -e; tc qdisc add dev host{server} root handle 1: htb
        tc class add dev host{server} parent 1: classid 1:1 htb rate 100gbit burst 1m cburst 1m quantum 60000
        tc qdisc add dev host{server} parent 1:1 handle 10: tbf rate 10gbit burst 4m limit 16m
        tc filter add dev host{server} parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1""")


def arriving(seconds: float) -> dict[int, list[int]]:
    """For each server: the bytes and datagrams that it receives in a second, and the datagrams that its link drops."""

    def read() -> dict[int, tuple[int, ...]]:
        queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc", "show"]))
        return {int(it["dev"].removeprefix("host")): (it["bytes"], it["packets"], it["drops"]) for it in queues if it["kind"] == "tbf"}

    before, began = read(), time.monotonic()
    time.sleep(seconds)
    return {n: [int((b - a) / (time.monotonic() - began)) for a, b in zip(before[n], after)] for n, after in read().items()}


def check(c: LoadedCluster, is_control: bool) -> tuple[bool, str]:
    def limit(share: float) -> None:
        for server, (size, *_) in usual.items():
            sh(f"tc qdisc change dev host{server} parent 1:1 handle 10: tbf rate {int(share * size) * 8}bit burst 70000 latency {QUEUE_MS}ms")

    for server in c.ids:
        meter(server)
    await_report = c.play('duration_s = 42\n[[population]]\nname = "players"\nshare = 1.0', PLAYERS, f"--generators={2 + PLAYERS // 1000}", "--rigour=safety")
    began = time.monotonic()
    need("players", within(8, lambda: c.ask("/v1/online", 3) == PLAYERS))
    time.sleep(max(0, began + 8 - time.monotonic()))
    usual = arriving(2)
    c.say(f"bytes, datagrams and drops a second, with no limit: {usual[3]}")
    limit(SHARE)
    c.show(arriving(2)[3])
    if not is_control and os.getenv("TRIGGER") == "players":
        mend = c.cut([cluster.LAB], c.ids, both_ways=False, only="udp")
        time.sleep(3)
        mend()
    elif not is_control:
        limit(0.25)
        time.sleep(6)
        limit(SHARE)
    ended = time.monotonic() - began
    while time.monotonic() < began + 35:
        c.show(arriving(3)[3])
    time.sleep(2)
    lifted = time.monotonic() - began
    limit(50)
    report = await_report()
    applied = [round(it["inputs_applied"] / PLAYERS) for it in report["seconds"]]
    c.say(f"the trigger ended at {ended:.0f} s. Percent of inputs applied in each second: {applied}")
    judged = need("time to judge", applied[int(ended) + 8 : min(int(lifted) - 1, 41)])
    share = sum(judged) / len(judged)
    wrong = [f"{report[it]} {it}" for it in ("violations", "sessions_lost") if report[it]] + [f"server {it} ended" for it in c.ids if not c.is_running(it)]
    return share >= 80 and not wrong, "; ".join([f"{share:.0f}% of inputs were applied from 8 s to {8 + len(judged)} s after the trigger had ended", *wrong])


main(check, kind=LoadedCluster, settings={"cluster.shards": 96, "node.admit": os.getenv("ADMIT", "everyone")})
