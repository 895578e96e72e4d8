"""A player is kicked under 9f52cbd2, because its token was stolen, and comes back with a new token. After the upgrade,
the new build's backup is restored into a new cluster. Right: the stolen token is still refused.

With --control the upgrade comes before the kick. $SUREFOOT_OLD_BIN names the programs of 9f52cbd2.
It uses the kit of testing/reproductions/migrations.
"""

import os
import time
from pathlib import Path
from types import SimpleNamespace

from kit import Bug, Cluster, Crowd, NotReached, main, reach, sh

PLAYING, REFUSED = 1, 3


def check(cluster: Cluster, is_control: bool) -> None:
    old, new = cluster.build("old", binaries=Path(os.environ["SUREFOOT_OLD_BIN"])), cluster.build("new")

    def stop_store() -> None:
        cluster.store.terminate()
        cluster.store.wait()

    def upgrade() -> None:
        stop_store()
        cluster.start_store()
        time.sleep(1)
        cluster.patch(new)
        cluster.installed = new
        cluster.until_protected()

    def thief_gets_in() -> bool:
        thief = Crowd(SimpleNamespace(ask=lambda *_: stolen), new, [1])
        reach("the thief is answered", 10, lambda: any(it in (PLAYING, REFUSED) for it, _ in thief.statuses()))
        thief.leave()
        return bool(thief.states)

    cluster.open(old, servers=3)
    if is_control:
        upgrade()
    stolen = cluster.ask("/v1/tokens", {"session": "1", "valid_s": 3600})
    cluster.ask("/v1/players/1/kick", method="POST")
    cluster.visit(old, [1])
    if not is_control:
        upgrade()
    if thief_gets_in():
        raise NotReached("the kick did not bar the token")
    cluster.until_all_are_stored()
    cluster.cli("backup", cluster.dir / "backup.jsonl")

    cluster.stop_all()
    stop_store()
    sh(f"rm -r {cluster.dir}/data-* {cluster.dir}/store")
    cluster.start_store()
    cluster.settings.append('coordinator.prefix="second/"')
    for server in cluster.ids:
        cluster.start(server)
    cluster.until_protected()
    time.sleep(1)
    cluster.cli("restore", cluster.dir / "backup.jsonl")
    if thief_gets_in():
        raise Bug("a token that a confirmed kick had barred plays in the new cluster")


main(check)
