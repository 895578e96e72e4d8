"""Six servers in three zones get their zones from SUREFOOT__ZONE, which a template has left empty. Their files name the right zones.
`--zone ""` is refused for just this reason. Then one zone dies.

Right is that they refuse to start, or keep their files' zones. With --control, the variable is not set.
"""

import os
import time

from kit import Bug, Crowd, NotReached, main


def check(cluster, control):
    start, build = cluster.start, cluster.build("v1")

    def start_with_file(server):
        (file := cluster.dir / f"{server}.toml").write_text(f'zone = "zone-{(server + 1) // 2}"\n')
        os.environ.update(SUREFOOT_CONFIG=str(file), **({} if control else {"SUREFOOT__ZONE": ""}))
        start(server)

    cluster.start = start_with_file
    try:
        cluster.open(build, servers=6, settings=["cluster.shards=60"])
    except NotReached:
        if cluster.reachable() or "zone" not in (cluster.dir / "server-1.log").read_text():
            raise
        return
    Crowd(cluster, build, range(1, 21)).until_playing()
    for it in (1, 2):
        cluster.servers[it].kill()
    time.sleep(6)
    if stalled := cluster.health().get("stalled"):
        raise Bug(f"every shard was `protected`, and the death of one zone has stalled {stalled} of 60")


main(check)
