"""Of five servers, two have clocks an hour ahead, and are outvoted. All are stopped in order, and those two start first.
The minority must not move the time, date tokens or name an era. With --control, all clocks are right.

It shows only in some runs.
"""
from clockkit import *


def check(cluster, is_control):
    ahead = 0 if is_control else 3600
    cluster.start(5, faked={4: ahead, 5: ahead})
    [it.terminate() for it in cluster.servers.values()]
    need("an orderly stop", not any(it.wait() for it in cluster.servers.values()))
    for server in 4, 5, 1:
        cluster.start_server(server)
    time.sleep(4)
    wrong, (code, answer) = [], cluster.ask("/v1/time", via=1)
    if code == 200 and (off := int(answer["world_time"]) / 100 - time.time()) > 2:
        wrong.append(f"a server with a right clock gave a time {off:.0f} s ahead")
    cluster.start_server(2), cluster.start_server(3)
    cluster.settle()
    leads = [it["era"] + 1767225600 - time.time() for it in cluster.ask("/v1/status")[1]["shards"]]
    if count := sum(it > 5 for it in leads):
        wrong.append(f"{count} shards began an era {max(leads):.0f} s ahead")
    if wrong:
        raise Bug("; ".join(wrong))
    return "the minority moved nothing"


main(check)
