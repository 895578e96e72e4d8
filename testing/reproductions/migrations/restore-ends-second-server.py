"""The migration crashes on eight players as an old backup has them, which ends a server at each `restore`. The operator
then adds --quarantine, as `restore` advises. Right: no further server ends or restarts.

With --control the migration only returns an error for them. With --refused a later patch has refused their present states.
It uses the kit of testing/reproductions/migrations.
"""

import os
import sys
import time
from pathlib import Path

from kit import Bug, Build, Cluster, NotReached, main, sh

CRASH = "if (s->x == CRASH_AT) abort();"


def check(cluster: Cluster, is_control: bool) -> None:
    source = Path(str(sys.modules["kit"].__file__)).with_name("game.c").read_text()
    if CRASH not in source:
        raise NotReached("the kit's game has changed")
    (cluster.dir / "game.c").write_text(source.replace(CRASH, 'if (s->x == CRASH_AT) return "no";') if is_control else source)

    def second_version(name: str, level: int) -> Build:
        build: Build = cluster.build(name, level=level)
        flags = f"-DVERSION=2 -DCRASH_AT=77 -I{os.environ['SUREFOOT_CHECKOUT']}/sdk/c/include"
        sh(f"cc -O1 -shared -fPIC {flags} {cluster.dir}/game.c -o {build.library}")
        return build

    def patch(build: Build, *flags: str) -> None:
        cluster.patch(build, *flags)
        cluster.installed = build
        cluster.until_protected()

    def play(build: Build) -> None:
        cluster.visit(build, range(1, 11))
        cluster.until_all_are_stored()

    def starts() -> dict[int, int]:
        return {it["id"]: it["incarnation"] for it in cluster.ask("/v1/status")["servers"]}

    old, new, backup = cluster.build("v1", level=1_000_000), second_version("v2", 1_000_000), cluster.dir / "backup.jsonl"
    cluster.open(old, servers=4)
    for player in range(1, 9):
        cluster.send(player, 1, 77)
    play(old)
    cluster.cli("backup", backup)
    for player in range(1, 9):
        cluster.send(player, 2, 100)
    play(old)
    patch(new)
    play(new)
    if "--refused" in sys.argv:
        patch(second_version("small", 100_000), "--quarantine")
    for _ in range(10):
        text = cluster.cli("restore", backup, must_succeed=False)[1]
        time.sleep(0.5)
        for server in set(cluster.ids) - set(cluster.reachable()):
            cluster.start(server)
        time.sleep(1.5)
        cluster.until_protected()
        if "add --quarantine" in text:
            break
    before = starts()
    cluster.cli("restore", backup, "--quarantine", must_succeed=False)
    time.sleep(2)
    ended = sorted(set(cluster.ids) - set(cluster.reachable()))
    restarted = [] if ended else [server for server, it in starts().items() if it != before[server]]
    if ended or restarted:
        raise Bug(f"at `restore --quarantine`, servers {ended} ended and {restarted} restarted")


main(check)
