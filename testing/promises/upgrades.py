"""Schedules that upgrade Surefoot itself under its players, as CHANGELOG.md says. The cluster starts on the programs of `--from`.

An upgrade migrates nobody and loses nothing, so the judges excuse only its break, and a new era.
"""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import ETCD, RELAYS, STORE, VIEWS, Cluster, NotReached, protocol_of, within
from patches import begin, succeeds
from schedules import backup, crash, excusing, one, one_at_a_time, pause, schedule
from words import recovers

# Release 0.7 has no contact.
from_earlier = schedule(upgrade=True, followers=2, contact=False)


def install(c: Cluster, programs: Path) -> None:
    """The cluster's program lies behind a link."""
    link = c.work / "installing"
    link.symlink_to(programs)
    link.rename(c.program.parent)
    os.environ["SUREFOOT_GAME"] = str(c.work / "tally-new.so")


def begin_new(c: Cluster, server: int, word: str, *flags: str) -> subprocess.Popen[str]:
    installed, c.program = c.program, c.new_programs / c.program.name
    try:
        return begin(c, 1, server, word, *flags, rules=str(c.work / "tally-new.so"))
    finally:
        c.program = installed


def stage_both(c: Cluster) -> None:
    if not all(succeeds(c, start(it)) for it in c.ids for start in (lambda it: begin(c, 1, it, "stage"), lambda it: begin_new(c, it, "stage"))):
        raise NotReached("the releases were not staged")


def patch(c: Cluster, *flags: str) -> None:
    c.hold("P1", succeeds(c, begin_new(c, c.ids[0], "patch", *flags)), "the upgrade failed")


@contextmanager
def upgrading(c: Cluster) -> Iterator[None]:
    """The body must take the servers to the new build. Afterwards a crash must be a single fault, and a backup must succeed."""
    c.hold("O10", backup(c), "the backup failed")
    with excusing(c, "beyond", tail=5), excusing(c, "views", tail=5):
        began = time.time()
        yield
        install(c, c.new_programs)
        c.tell("upgrade", Number=protocol_of(c.program))
        c.kill(*RELAYS, *VIEWS)()
        recovers(c, "P1")
        c.tell("era", Text="patch", Began=began, At=time.time())
    build = subprocess.check_output([c.program, "build"], text=True).split()[-1]
    c.hold("P1", c.cli("status")[1].count(build) >= len(c.ids), f"not every server is on build {build}")
    pause(c, 8)
    c.hold("O10", backup(c), "the backup after the upgrade failed")
    one_at_a_time(c, 1, lambda: crash(c, one(c), ["kept", "empty", "old"]))


@from_earlier
def upgrade(c: Cluster) -> None:
    stage_both(c)
    with upgrading(c):
        patch(c)


@from_earlier
def upgrade_faults(c: Cluster) -> None:
    """By the seed's remainder, a server crashes or is frozen, the store or etcd is away, or the command is cut short."""
    stage_both(c)
    with upgrading(c):
        server = c.rng.choice(c.ids[1:])
        process, words = begin_new(c, c.ids[0], "patch"), c.rng.choice(["is closed", "is on disk", "are switching"])
        if not any(words in line for line in process.stdout or []):
            raise NotReached(f"the patch never said that anything {words}")
        c.say(f"the patch has said: {words}")
        faults = [lambda: c.kill(server), lambda: c.freeze(server), lambda: c.freeze(*c.rng.choice([[STORE], ETCD]))]
        if c.seed % 4 == len(faults):
            process.terminate()
        undo = [*faults, lambda: lambda: None][c.seed % 4]()
        within(c.rng.choice([1, 3, 10]), lambda: process.poll() is not None)
        undo()
        if not succeeds(c, process):
            patch(c)


@from_earlier
def upgrade_taken_back(c: Cluster) -> None:
    """The way back before the world has opened loses nothing, or is refused."""
    stage_both(c)
    with upgrading(c):
        patch(c, "--keep-closed")
        time.sleep(2)
        if succeeds(c, begin(c, 1, c.ids[0], "patch")):
            recovers(c, "P1")
            pause(c, 6)
        patch(c)


@from_earlier
def upgrade_by_a_stop(c: Cluster) -> None:
    """Where nothing can be staged: all stop in order, and the new build starts on their disks."""
    with upgrading(c):
        revive = c.stop(*c.ids)
        install(c, c.new_programs)
        c.settings["admit_build"] = subprocess.check_output([c.program, "build"], text=True).split()[-1]
        revive()
