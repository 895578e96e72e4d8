"""While the store is away, 16 threads of a backend read 4,096 offline players each, and repeat after a 503.
Another reads one player who is online, by /v1/read.

With --few, the 16 read one player each, and the online player has had 600 commands.
With --control, there are no such threads. It uses the kit of testing/reproductions/store.
"""

import sys
import threading
import time

import kit


def check(cluster: kit.Cluster, is_control: bool) -> str:
    count = 1 if "--few" in sys.argv else 4096
    cluster.start_embedded()
    cluster.start_all(3)
    client = cluster.join(7)
    kit.reach("it plays", 10, lambda: client.look().has_state)
    if count == 1:
        cluster.ask("/v1/commands", [kit.command(7, it + 1) for it in range(600)])
    cluster.kill(kit.STORE)
    time.sleep(2)

    def read_offline() -> None:
        while cluster.call("POST", "/v1/read", {"sessions": list(range(100, 100 + count))}, via=1, timeout=40)[0]:
            pass

    for _ in range(0 if is_control else 16):
        threading.Thread(target=read_offline, daemon=True).start()
    time.sleep(1)
    bad = []
    for _ in range(2):
        for method, path, body in [("GET", "/v1/players/7", None), ("POST", "/v1/read", {"sessions": [7]})]:
            began = time.monotonic()
            status, answer = cluster.call(method, path, body, via=1, timeout=30)
            took = time.monotonic() - began
            kit.say(f"{path}: {status} after {took:.2f} s {'' if status == 200 else answer}")
            if body and (status != 200 or took > 4):
                bad.append(f"{status} after {took:.1f} s")
        time.sleep(0.5)
    if bad:
        raise kit.Bug(f"reads of a player who is online got {bad}")
    return "the online player was read at once"


kit.main(check)
