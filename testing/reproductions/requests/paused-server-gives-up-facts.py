"""The store has lost a confirmed change, and the facts are in doubt. An operator sends `accept_loss` to a server that a hypervisor has just paused.
The deadline passes, and another server still says that the facts are in doubt. The operator finds the later copy. The server wakes, and the copy is merged.

Right: the late word does nothing, and the merge brings the change back. With --control, the server's clocks run on.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory, pausable=[1], postgres="PG" in os.environ)
    cluster.start_all()
    reach("facts are served", 10, lambda: cluster.change_facts({"door": fact(0, 1)}))
    cluster.copy_store("store", "old")
    reach("the door changes", 20, lambda: cluster.change_facts({"door": fact(0, 2)}))
    cluster.stop(*cluster.ids)
    cluster.copy_store("store", "later"), cluster.copy_store("old", "store")
    cluster.start_all()
    is_in_doubt = lambda via: "has lost confirmed" in str(cluster.call("GET", "/v1/facts/door", via=via))
    reach("the loss is noticed", 20, lambda: all(map(is_in_doubt, cluster.ids)))
    cluster.pause(1)
    link = cluster.send("POST", "/v1/facts", {"accept_loss": True}, 1, life=3)
    time.sleep(9)
    reach("the facts are still in doubt", 5, lambda: is_in_doubt(2))
    cluster.wake(1, clocks_stood=not is_control)
    status = link.getresponse().status
    time.sleep(3)
    cluster.must("merge-store", "--from", cluster.serve_store("later", 7901)[1], "--yes")
    value = value_of(reach("facts are served", 20, lambda: cluster.ask("/v1/facts/door")))
    if value != 2:
        raise Bug(f"the word got {status}, 6 s after its deadline: after the merge, the door has the value {value}, and 2 was confirmed")
    return f"the word got {status}, and the merge brought the confirmed change back"


main(check)
