"""A server that holds a lost change comes back while the accepted loss is being renewed, in a world of 245,000 facts.

The lost change was one transaction: it changed `a-gate` and put `a-fire`.
Right: the facts are as the store had them. With --control, the server comes back after the renewal.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory)
    cluster.start_all()
    for page in range(60):
        put = {f"f{i:07}": fact(i + 5, 1) for i in range(page * 4096, page * 4096 + 4096)}
        reach("facts are put", 30, lambda put=put: cluster.change_facts(put))
    cluster.change_facts({"a-gate": fact(1, 1)})
    cluster.copy_store("store", "old")
    reach("facts change", 90, lambda: cluster.change_facts({"a-gate": fact(1, 2), "a-fire": fact(2, 2)}, via=3))
    cluster.servers[3].send_signal(signal.SIGSTOP)
    time.sleep(2)
    cluster.stop(1, 2), cluster.copy_store("old", "store"), cluster.start(1), cluster.start(2)
    for it in (1, 2):
        reach("the loss is noticed", 30, lambda it=it: "has lost confirmed" in str(cluster.call("GET", "/v1/facts/a-gate", via=it)))
    cluster.cli("resume", "--yes", "--absent-are-not-paused", via=[1, 2])
    cluster.until_store_is("ready")
    thaw = lambda: cluster.servers[3].send_signal(signal.SIGCONT)
    say(answer := cluster.call("POST", "/v1/facts", {"accept_loss": True}))
    if answer[0] != 200:
        raise NotReached("the loss was not accepted")
    # The renewal follows the answer. A server that came back before that could rightly repair the store.
    is_control or thaw()
    reach("facts are served", 45, lambda: cluster.ask("/v1/facts/a-gate"))
    time.sleep(1)
    thaw()
    reach("server 3 serves facts", 45, lambda: cluster.ask("/v1/facts/a-gate", via=3))
    time.sleep(3)
    found = {name: cluster.call("GET", f"/v1/facts/{name}")[1].get("hex", "--")[:2] for name in ("a-gate", "a-fire")}
    if found != {"a-gate": "01", "a-fire": "--"}:
        raise Bug(f"after the accepted loss, the facts are {found}")
    return "what was given up stays given up"


main(check)
