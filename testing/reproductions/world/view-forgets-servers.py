"""A view server was given two servers in --cluster, and has learnt the other three from them. Those two
are then stopped for good. Later the view server's link is down for 12 s.

F4: once the link is back, clients must get figures again. With --control the link is down for 5 s.
"""

from kit import *


def stream(cluster):
    while True:
        listed = {"source": "forest", "world_time": int(world_now()), "figures": [{"id": "1", "position_mm": [0, 0, 0]}]}
        within(0, lambda listed=listed: cluster.ask("/v1/figures", listed, via=3, timeout=0.3))
        time.sleep(0.1)


def check(binaries, directory, has_trigger):
    cluster = Cluster(binaries, directory, servers=5, settings=["retire_on_stop=true"])
    cluster.start_all()
    cluster.start_view(21, seeds=[1, 2])
    crowd = Crowd(cluster, [1, 2])
    in_thread(stream, cluster)
    sees_all = lambda: crowd.sees(1, "figures") and crowd.sees(1)
    reach("the client sees its neighbour and the figure", 10, sees_all)
    for server in (1, 2):
        cluster.stop(server)
        cluster.settle()
    time.sleep(3)
    reach("it sees them without the first two servers", 1, sees_all)
    cluster.cut([21], cluster.ids)
    time.sleep(12 if has_trigger else 5)
    cluster.mend([21], cluster.ids)
    mended_at = time.monotonic()
    if not within(30, sees_all):
        say(f"the shards are {cluster.health()}, and the view server's /readyz says {cluster.call('GET', '/readyz', via=21)}")
        raise Bug("30 s after the link came back, the client has neither figures nor neighbours")
    return f"views came back after {time.monotonic() - mended_at:.1f} s"


main(check)
