"""An accepted loss in the new cluster discards all the events that `save-disks` has kept, before any backend has asked for them.

04a29ea8 gives them all. With --control the servers are stopped in good order, and no loss is accepted.
"""

import sys
import time

from kit import Bug, main

PLAYERS = range(1, 21)


def check(cluster, control):
    game, how = cluster.build("game"), {"servers": 3, "shards": 4, "postgres": "--postgres" in sys.argv}
    cluster.open(game, **how)
    cluster.visit(game, PLAYERS, 1)
    cluster.until_all_are_stored()
    emitted = sum(it.emitted for it in cluster.states(PLAYERS).values())
    cluster.stop()
    disks = [cluster.data(it) for it in cluster.ids]
    cluster.open(game, start=False, **how)
    cluster.local(game, "adopt-store", "--yes", "--absent-are-stopped")
    cluster.local(game, "save-disks", *disks)
    cluster.start_all()
    time.sleep(3)
    cluster.stop() if control else cluster.kill()
    for server in cluster.ids:
        cluster.start(server)
    time.sleep(4)
    if not control:
        cluster.cli("accept-loss", "--yes")
    cluster.until_protected()
    events, gaps = cluster.unread_events()
    story = f"{len(events)} of {emitted} events came, and {sum(it['dropped'] for it in gaps)} were counted as dropped"
    if len(events) < emitted:
        raise Bug(story)
    return story


main(check)
