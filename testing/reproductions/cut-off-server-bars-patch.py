"""cut-off-server-bars-patch.py BIN_DIR [--control]

One server of four is cut off from the cluster, but not from the operator. Its shards have moved, yet `patch` fails.
With --control that server is dead instead.
"""

import importlib
import time

from kit import STORE, Cluster, Crowd, cluster, main, need, within


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    patches = importlib.import_module("patches")
    crowd = Crowd(c)
    for session in range(1, 31):
        crowd.join(session, 1)
    need("all play", within(5, crowd.all_play))
    patches.stage(c, 2)
    if is_control:
        c.kill(4)
    else:
        c.cut([4], [1, 2, 3, STORE, *cluster.ETCD])
    time.sleep(5)
    patch = patches.begin(c, 2, 1, "patch")
    last = patch.communicate()[0].strip().splitlines()[-1]
    return patch.returncode == 0, f"patch exits with {patch.returncode}: {last}"


main(check, servers=4)
