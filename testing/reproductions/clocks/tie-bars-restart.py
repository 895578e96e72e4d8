"""Two of four clocks go 3 s ahead, and play goes on. An orderly restart of all must then need nobody.
With --control, all clocks stay right."""
from clockkit import *


def check(cluster, is_control):
    cluster.start(4, faked={1: 0, 2: 0})
    for server in 1, 2:
        cluster.set_clock(server, 0 if is_control else 3)
    time.sleep(4)
    token = cluster.token(1)
    need("a login", Client(cluster, token).log_in() == "welcome")
    [it.terminate() for it in cluster.servers.values()]
    need("an orderly stop", not any(it.wait() for it in cluster.servers.values()))
    for server in range(1, 5):
        cluster.start_server(server)
    if Client(cluster, token).log_in(20) != "welcome":
        raise Bug(f"nobody gets in after 20 s, and /readyz says {cluster.ask('/readyz')}")
    return "the cluster started by itself"


main(check)
