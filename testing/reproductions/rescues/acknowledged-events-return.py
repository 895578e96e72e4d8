"""Events that the backend has acknowledged come again at the next adoption, after their players' later ones.

The store goes back to a copy from just after `save-disks`, and `merge-store` makes it whole. The copy's kept events stay in it for good.
With --control the store does not go back. With --accept the loss is accepted instead.
"""

import sys

from kit import Bug, NotReached, main, number_of, reach, say, sh

PLAYERS = range(1, 21)
ADOPT = ["adopt-store", "--yes", "--absent-are-stopped"]


def check(cluster, control):
    game, how = cluster.build("game"), {"servers": 3, "shards": 4, "postgres": "--postgres" in sys.argv}

    def play():
        cluster.visit(game, PLAYERS, 1)
        cluster.until_all_are_stored()

    def rescue():
        cluster.stop()
        disks = [cluster.data(it) for it in cluster.ids]
        cluster.open(game, start=False, **how)
        cluster.local(game, *ADOPT)
        cluster.local(game, "save-disks", *disks)

    def read():
        return [(int(it["session"]), number_of(it)) for it in cluster.unread_events()[0]]

    cluster.open(game, **how)
    play()
    rescue()
    if cluster.postgres:
        sh(f"/usr/lib/postgresql/15/bin/psql -q '{cluster.store_url}' -c checkpoint")
    # The store is idle, so its files are what a standby has that stops following now.
    sh(f"cp -a {cluster.dir}/store {cluster.dir}/early; rm -f {cluster.dir}/early/postmaster.pid")
    cluster.start_all()
    play()
    acknowledged = read()
    if not acknowledged or read():
        raise NotReached("the backend has acknowledged every event")

    if not control:
        say("the store goes back")
        cluster.stop_store()
        sh(f"cd {cluster.dir}; mv store later; mv early store")
        cluster.start_store()
        reach("the store is behind", 20, lambda: cluster.status()["store"]["health"] == "behind")
        if "--accept" in sys.argv:
            cluster.cli("accept-store-loss", "--yes")
        else:
            cluster.local(game, "merge-store", "--yes", f"--from={cluster.serve_store('later', 7901)[1]}")
        reach("the store is ready", 30, lambda: cluster.status()["store"]["health"] == "ready")
        if read():
            raise NotReached("no event comes after the store's repair")

    say("the cluster is replaced once more, with no unread event")
    rescue()
    cluster.start_all()
    if again := [it for it in read() if it in acknowledged]:
        late = [it for it in again if (it[0], it[1] + 1) in acknowledged]
        raise Bug(f"{len(again)} acknowledged events came again, {len(late)} of them after later ones of their players")
    return f"none of {len(acknowledged)} acknowledged events came again"


main(check)
