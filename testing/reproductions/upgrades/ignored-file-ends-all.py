"""The secrets file gets a typing mistake, which the servers log and ignore, as promised. Then comes a patch.

Right is that the patch is refused, or succeeds. With --control, the edit is sound.
"""

import shutil
import time

from kit import Bug, Crowd, main, say


def check(cluster, control):
    old, new = cluster.build("v1"), cluster.build("v2", VERSION=2)
    cluster.open(old, servers=3)
    _crowd = Crowd(cluster, old, range(1, 11)).until_playing()
    of_servers, cluster.secrets = cluster.secrets, shutil.copy(cluster.secrets, cluster.dir / "operator.toml")
    with open(of_servers, "a") as file:
        file.write('store_password = "next"\n' if control else "store_password = next\n")
    time.sleep(3)
    cluster.cli("status")
    _code, _ = cluster.patch(new, "--wait-s=8", must_succeed=False)
    ended = {id: it.poll() for id, it in cluster.servers.items() if it.poll() is not None}
    if ended:
        say((cluster.dir / "server-1.log").read_text().splitlines()[-1])
        raise Bug(f"the patch passed its checks, and ended these servers, with these codes: {ended}")


main(check)
