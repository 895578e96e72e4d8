"""Rules in C, with one kind of event, never reset their events. Once a second the player halts, which zeroes its motion.
Right: the backend is told of no gap.

With --control the player only slows down. It uses the kit of testing/reproductions/migrations.
"""

import os
import sys
import time
from pathlib import Path

from kit import Bug, Cluster, Crowd, NotReached, main, sh

EMIT = "    if (EVENTS && s->steps % 50 == 0) s->events[s->event_count++ % 4] = s->steps;\n"
RULES = """
    int32_t *motion = (int32_t *)s->slots;
    for (int i = 0; i < 9; i++) motion[i] = s->steps % 100 < 90 ? 3 : CONTROL;
    if (s->steps % 250 == 50) s->events[s->event_count++ % 4] = 1;
"""


def check(cluster: Cluster, is_control: bool) -> None:
    build = cluster.build("game", EVENTS=1)
    source = Path(str(sys.modules["kit"].__file__)).with_name("game.c").read_text()
    if EMIT not in source:
        raise NotReached("the kit's game has changed")
    (cluster.dir / "game.c").write_text(source.replace(EMIT, RULES))
    flags = f"-DEVENTS=1 -DCONTROL={int(is_control)} -I{os.environ['SUREFOOT_CHECKOUT']}/sdk/c/include"
    sh(f"cc -O1 -shared -fPIC {flags} {cluster.dir}/game.c -o {build.library}")
    cluster.open(build, servers=3)
    crowd = Crowd(cluster, build, [1]).until_playing()
    time.sleep(8)
    crowd.leave()
    answer = cluster.ask("/v1/events", {"wait_ms": 0})
    ended = {server: it.poll() for server, it in cluster.servers.items() if it.poll() is not None}
    if ended or answer["gaps"]:
        raise Bug(f"{len(answer['events'])} events came, with the gaps {answer['gaps']}. Servers that have ended: {ended}")
    if not answer["events"]:
        raise NotReached("no event came")


main(check)
