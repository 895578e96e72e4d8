"""A loss of facts is accepted in a world of 410,000 facts. With --control it has 4,096.

Right: the acceptance gets 200, and facts are then served.

It shows only in some runs.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory)
    cluster.start_all()
    for page in range(1 if is_control else 100):
        put = {f"f{i:07}": fact(i + 5, 1) for i in range(page * 4096, page * 4096 + 4096)}
        reach("facts are put", 30, lambda put=put: cluster.change_facts(put))
    cluster.copy_store("store", "old")
    reach("a fact changes", 90, lambda: cluster.change_facts({"gate": fact(1, 2)}))
    cluster.stop(*cluster.ids), cluster.copy_store("old", "store"), cluster.start_all()
    began = time.monotonic()
    answer = cluster.call("POST", "/v1/facts", {"accept_loss": True})
    reach("facts are served", 150, lambda: cluster.ask("/v1/facts/f0000001"))
    outcome = f"the acceptance got {answer}, and facts were served after {time.monotonic() - began:.1f} s"
    if answer[0] != 200:
        raise Bug(outcome)
    return outcome


main(check)
