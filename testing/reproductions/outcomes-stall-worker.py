"""An offline player has 4,000 waiting commands across a patch. The backend asks about them, while others play.
$US is what one migrate_command takes (default 100; 0 for no delay). With --control, 40 commands wait."""

import os
import threading
import time

from kit import LEDGER, Cluster, Crowd, command, main


def watch(crowd: Crowd, pauses: list[float]) -> None:
    last = {}
    while True:
        for session, view in list(crowd.views.items()):
            if last.get(session, (None,))[0] != view.confirmed:
                last[session] = view.confirmed, time.monotonic()
            pauses.append(time.monotonic() - last[session][1])
        time.sleep(0.01)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    us = int(os.getenv("US", "100"))
    c.visit([1])
    batch = [command(1, it, 1) for it in range(40 if is_control else 4000)]
    answers = c.must(1, "POST", "/v1/commands", batch)
    sent = [{"session": "1", "key": it["key"], "receipt": answer.get("receipt", answer), "all_receipts": True} for answer, it in zip(answers, batch)]
    c.await_saves()
    if not c.patch(f"-DVERSION=2 {f'-DMIGRATE_COMMAND_US={us}' * bool(us)} {LEDGER}"):
        return True, "the dry run refused the patch"
    crowd, pauses, bad = Crowd(c, range(100, 130)), [], []
    time.sleep(3)
    threading.Thread(target=watch, args=(crowd, pauses), daemon=True).start()
    requests = [("one outcome", "/v1/command-outcomes", sent[:1]), ("all outcomes", "/v1/command-outcomes", sent), ("a read", "/v1/read", {"sessions": [1]}),
                ("100 repeats", "/v1/commands", batch[:100]), ("all repeats", "/v1/commands", batch)]
    for name, path, body in requests[: 4 if us else 5]:
        pauses.clear()
        status, answer = c.attempt(c.awake()[0], "POST", path, body)
        time.sleep(3)
        c.say(f"{name}: {status} {str(answer)[:60]}; others' longest pause {max(pauses):.2f} s; up {c.awake()}")
        if max(pauses) > 0.25:
            bad.append(f"{name}: {max(pauses):.1f} s")
    return not bad, f"other players paused for {bad or 'none'}"


main(check, game=LEDGER, settings={"cluster.shards": 16})
