"""A server that holds a lost change comes back while the accepted loss is being renewed, in a world of 245,000 facts.

The lost change was one transaction: it changed `a-gate` and put `a-fire`.
Right: the facts are as the store had them. With --control, the server comes back after the renewal.
"""

import time

from kit import LEDGER, STORE, Cluster, fact, main, need, within


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    c.put_many_facts(60)
    c.must(1, "POST", "/v1/facts", {"put": {"a-gate": fact(1, 1)}})
    c.copy_stopped_store()
    c.must(3, "POST", "/v1/facts", {"put": {"a-gate": fact(1, 2), "a-fire": fact(2, 2)}}, 90)
    thaw = c.freeze(3)
    time.sleep(2)
    start = c.stop(1, 2, may_hold=True)
    c.kill(STORE, disk="old")()
    start()
    for it in (1, 2):
        need("the loss is noticed", within(30, lambda it=it: "has lost confirmed" in str(c.attempt(it, "GET", "/v1/facts/a-gate"))))
    c.cli("resume", "--yes", "--absent-are-not-paused", via=[1, 2])
    need("the store is ready", within(20, lambda: c.status(1).get("store", {}).get("health") == "ready"))
    c.must(1, "POST", "/v1/facts", {"accept_loss": True})
    # The renewal follows the answer. A server that came back before that could rightly repair the store.
    if not is_control:
        thaw()
    c.must(1, "GET", "/v1/facts/a-gate", seconds=45)
    time.sleep(1)
    thaw()
    c.must(3, "GET", "/v1/facts/a-gate", seconds=45)
    time.sleep(3)
    found = {name: c.call(1, "GET", f"/v1/facts/{name}")[1].get("hex", "--")[:2] for name in ("a-gate", "a-fire")}
    return found == {"a-gate": "01", "a-fire": "--"}, f"after the accepted loss, the facts are {found}"


main(check, game=f"-DFACT_SLOTS=2 {LEDGER}", settings={"cluster.shards": 16})
