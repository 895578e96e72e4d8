"""With `node.saved = "disk"`, one server's syncs take 160 ms for 5 s, while players lean on guards who stand still.
That server hands its shards over at about the moment when the offers end, so if nobody passes, all disks are then as slow.

With --control the syncs take 60 ms.
"""

import time

from kit import Cluster, compile_game, main
from walls import HERE, WALL, Walls


class SlowDisks(Cluster):
    def environment(self, host: int) -> dict[str, str]:
        shim = self.work / "slow_disk.so"
        shim.exists() or compile_game(f"{HERE}/slow_disk.c", shim)
        return super().environment(host) | ({"LD_PRELOAD": str(shim), "SYNC_US": f"{self.work}/sync-{host}"} if host in self.ids else {})


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    walls = Walls(c, 20)
    for hosts in [2], c.ids:
        for host in hosts:
            (c.work / f"sync-{host}").write_text(str(60_000 if is_control else 160_000))
        time.sleep(5)
        for host in hosts:
            (c.work / f"sync-{host}").unlink()
        time.sleep(2)
        is_right, verdict = walls.verdict()
        if not is_right:
            break
    return is_right, f"with slow disks at {hosts}, {verdict}"


main(check, servers=4, game=WALL, kind=SlowDisks, settings={"node.saved": "disk", "gather_us": 500})
