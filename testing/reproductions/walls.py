"""What the scripts about contact share: honest players of wall.c who lean on guards who stand still."""

import struct
import time
from collections.abc import Iterable
from pathlib import Path

from kit import ROOT, Cluster, Crowd, cluster, command, need, within

HERE = Path(__file__).resolve().parent
WALL = f"-I{ROOT}/sdk/c/include {HERE}/wall.c"
VIEW = 45


class Walls(Crowd):
    """Starts a view server, and returns once every walker has been held by its guard for a second."""

    def __init__(self, c: Cluster, lanes: int, others: Iterable[int] = ()) -> None:
        cluster.VIEWS.append(VIEW)
        c.start(VIEW)
        self.walkers = range(200, 200 + lanes)
        super().__init__(c, [*range(100, 100 + lanes), *self.walkers, *others])
        need("all see their guards", within(15, lambda: all(bodies for _, bodies in self.saved())))
        for it in self.walkers:
            c.must(1, "POST", "/v1/commands", [command(it, 1, 50)], 10)
        need("all reach their guards", within(10, lambda: all(x > -900 for x, _ in self.saved())))
        time.sleep(1)
        need("nobody passes with no fault", not self.passed())

    def saved(self) -> list[tuple[int, int]]:
        """Each walker's place in its lane, and how many bodies its last step saw."""
        players = self.c.must(self.c.awake()[0], "POST", "/v1/read", {"sessions": list(self.walkers)}, 15)
        return [struct.unpack_from("<q24xq", bytes.fromhex(it["state"])) for it in players]

    def passed(self) -> int:
        return sum(x > 0 for x, _ in self.saved())

    def verdict(self) -> tuple[bool, str]:
        passed = self.passed()
        return not passed, f"{passed} of {len(self.walkers)} honest players walked through their guards"
