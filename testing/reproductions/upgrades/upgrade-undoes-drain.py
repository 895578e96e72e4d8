"""Drains one of four servers of $SUREFOOT_OLD_BIN, the programs of 9f52cbd2, and then upgrades the cluster with `patch`.

With --control, the cluster is of this release from the start. It imports the kit of testing/reproductions/upgrades.
"""

import os
from pathlib import Path

from kit import Bug, Cluster, NotReached, main, within

DRAINED = 4


def held(cluster: Cluster) -> int:
    sets = [[it["leader"], *it["followers"]] for it in cluster.ask("/v1/status")["shards"]]
    return sum(any(peer and peer["server"] == DRAINED for peer in it) for it in sets)


def check(cluster: Cluster, control: bool) -> None:
    if "SUREFOOT_OLD_BIN" not in os.environ:
        raise NotReached("$SUREFOOT_OLD_BIN must name the directory of the earlier programs")
    first = cluster.binaries if control else Path(os.environ["SUREFOOT_OLD_BIN"])
    cluster.open(cluster.build("old", binaries=first), servers=4)
    cluster.cli("drain", DRAINED, binaries=first)
    cluster.patch(cluster.build("new", GAIN=2))
    if within(10, lambda: held(cluster)):
        raise Bug(f"the drained server, which nobody restarted, holds {held(cluster)} shards")


main(check)
