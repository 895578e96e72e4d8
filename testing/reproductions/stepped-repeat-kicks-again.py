"""stepped-repeat-kicks-again.py BIN_DIR [--control]

A player is kicked, and comes back with a new token. A copy of that kick, with the same `Idempotency-Key`, then arrives. While it waits out its
two seconds, the clocks are stepped forward by 3 s. The copy kicks the player again. With --control no clock is stepped.
It shows only in some runs. It needs libfaketime.
"""

import http.client
import threading
import time

from kit import ENDED, Cluster, Crowd, ip, main, need, within

PLAYER, STEP_S = 7, 3


class ClockedCluster(Cluster):
    def start(self, host: int) -> None:
        if host in self.ids:
            self.set_clock(host, 0)
        super().start(host)


def kick(c: Cluster) -> int:
    link = http.client.HTTPConnection(ip(1), 7600, 15)
    link.request("POST", f"/v1/players/{PLAYER}/kick", None, c.headers() | {"Idempotency-Key": "ticket-1"})
    return link.getresponse().status


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    crowd = Crowd(c)
    crowd.join(PLAYER, 1)
    need("the player plays", within(10, crowd.all_play))
    need("the kick is confirmed", kick(c) == 204)
    need("the player is kicked", crowd.views[PLAYER].status == ENDED)
    del crowd.clients[PLAYER]
    crowd.join(PLAYER, 1)
    need("the player is back", within(10, crowd.all_play))
    time.sleep(2)
    statuses: list[int] = []
    copy = threading.Thread(target=lambda: statuses.append(kick(c)))
    copy.start()
    time.sleep(0.05)
    for server in c.ids:
        c.set_clock(server, 0 if is_control else STEP_S)
    copy.join()
    time.sleep(1)
    view = crowd.views[PLAYER]
    return view.status != ENDED, f"the copy got {statuses}, and the player has status {view.status}, for reason {view.reason}"


main(check, kind=ClockedCluster)
