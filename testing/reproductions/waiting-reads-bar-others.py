"""While the store is away, 16 threads of a backend read 4,096 offline players each, and repeat after a 503.
Another reads one player who is online, by /v1/read.

With --few, the 16 read one player each, and the online player has had 600 commands.
With --control, there are no such threads.
"""

import sys
import threading
import time

from kit import STORE, Cluster, Crowd, command, main


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    count = 1 if "--few" in sys.argv else 4096
    Crowd(c, [7])
    if count == 1:
        c.must(1, "POST", "/v1/commands", [command(7, it + 1, 7) for it in range(600)])
    c.kill(STORE)
    time.sleep(2)

    def read_offline() -> None:
        while c.attempt(1, "POST", "/v1/read", {"sessions": list(range(100, 100 + count))}, 40)[0]:
            pass

    for _ in range(0 if is_control else 16):
        threading.Thread(target=read_offline, daemon=True).start()
    time.sleep(1)
    bad = []
    for _ in range(2):
        for method, path, body in [("GET", "/v1/players/7", None), ("POST", "/v1/read", {"sessions": [7]})]:
            began = time.monotonic()
            status, answer = c.attempt(1, method, path, body, 30)
            took = time.monotonic() - began
            c.say(f"{path}: {status} after {took:.2f} s {'' if status == 200 else answer}")
            if body and (status != 200 or took > 4):
                bad.append(f"{status} after {took:.1f} s")
        time.sleep(0.5)
    return not bad, f"reads of a player who is online got {bad or 'their answers at once'}"


main(check)
