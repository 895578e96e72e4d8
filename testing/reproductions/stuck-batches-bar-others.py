"""The player store is away. Eight connections go on sending gifts to offline players, in full batches, and repeat what fails.
Another sends batches of 200 commands for players who are online, which need no store. Those must be taken.

With --control they are sent as two batches of 100.
"""

import itertools
import os
import threading
import time

from kit import LEDGER, STORE, Cluster, Crowd, command, main

ONLINE = range(1, 21)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    Crowd(c, ONLINE)
    ids = itertools.count(1)

    def give(first: int) -> None:
        gifts = [command(first + it, 1) for it in range(4096)]
        while True:
            c.attempt(1, "POST", "/v1/commands", gifts, 60)

    c.kill(STORE)
    for nth in range(int(os.getenv("GIVERS", "8"))):
        threading.Thread(target=give, args=[10_000 * (nth + 1)], daemon=True).start()
    time.sleep(1)
    results, end = [], time.time() + 35
    while time.time() < end:
        batch, began = [command(it, next(ids)) for it in ONLINE for _ in range(10)], time.time()
        for part in [batch[:100], batch[100:]] if is_control else [batch]:
            code, body = c.attempt(1, "POST", "/v1/commands", part, 30)
            results.append((code, round(time.time() - began, 2)))
            code == 200 and all(it["status"] == 200 for it in body) or c.say(f"{code} {str(body)[:150]}")
        time.sleep(1)
    return all(code == 200 and took < 1.5 for code, took in results), f"batches for online players had these statuses and seconds: {results[:12]}, and {max(it[1] for it in results)} s at most"


main(check, game=LEDGER, settings={"gather_us": 500})
