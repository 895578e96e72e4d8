"""Schedules that patch the game under its players, as docs/operate/patching.md says. players/tally.h has the versions."""

import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import ETCD, STORE, Cluster, NotReached, sh, within
from schedules import backup, crash, excusing, one, one_at_a_time, pause, schedule
from words import recovers


def library(c: Cluster, version: int) -> str:
    path = c.work / ("tally.so" if version == 1 else f"tally-{version}.so")
    if not path.exists():
        sh(f"cc -O2 -shared -fPIC $CGO_CPPFLAGS -DPATCHES={version - 1} -xc {Path(__file__).parent}/players/tally.h -o {path}")
    return str(path)


def begin(c: Cluster, version: int, server: int, word: str, *flags: str, rules: str = "") -> subprocess.Popen[str]:
    """Starts a command of that version, with that server's configuration."""
    _, _, secrets, *settings = c.command(server)
    command = ["timeout", "90", str(c.program), word, "--config=/dev/null", *settings, *[secrets] * (word == "patch"), *flags]
    environment = os.environ | {"SUREFOOT_GAME": rules or library(c, version)}
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def succeeds(c: Cluster, process: subprocess.Popen[str]) -> bool:
    text = process.communicate()[0].strip()
    c.say(f"exit {process.returncode}: {text[-600:]}")
    return process.returncode == 0


def stage(c: Cluster, version: int) -> None:
    if not all(succeeds(c, it) for it in [begin(c, version, server, "stage") for server in c.ids]):
        raise NotReached("the release was not staged")


def patch_to(c: Cluster, version: int, *flags: str) -> None:
    c.say(f"patch to version {version} {' '.join(flags)}")
    c.hold("P1", succeeds(c, begin(c, version, c.ids[0], "patch", *flags)), f"the patch to version {version} failed")


def patch_until_a_stage(c: Cluster, version: int) -> subprocess.Popen[str]:
    process, words = begin(c, version, c.ids[0], "patch"), c.rng.choice(["is closed", "is on disk", "are switching"])
    if not any(words in line for line in process.stdout or []):
        raise NotReached(f"the patch never said that anything {words}")
    c.say(f"the patch to version {version} has said: {words}")
    return process


@contextmanager
def patching(c: Cluster, version: int) -> Iterator[None]:
    """The body must take the cluster to that version. Only afterwards is it installed, so a server that restarts meanwhile must follow by itself."""
    stage(c, version)
    with excusing(c, "beyond"):
        began = time.time()
        yield
        c.tell("patch", Text=c.identity(), Began=began, At=time.time())
        os.environ["SUREFOOT_GAME"] = library(c, version)
        recovers(c, "P1")
        c.tell("era", Text="patch", Began=began, At=time.time())
    pause(c, 0.1, 4, 6)


@schedule()
def patch(c: Cluster) -> None:
    """Those who sleep through all three are migrated from the first version. A server's crash must be a single fault afterwards."""
    for version in 2, 3, 4:
        with patching(c, version):
            patch_to(c, version)
        c.hold("O10", backup(c), "the backup failed")
    pause(c, 5)
    one_at_a_time(c, 1, lambda: crash(c, one(c)))


@schedule(followers=2)
def patch_faults(c: Cluster) -> None:
    """In one patch each, the command is cut short, a server crashes, and the store or etcd is away. None may need any word but `patch`."""
    for version, fault in enumerate(c.rng.sample(["command", "server", "outside"], 3), start=2):
        with patching(c, version):
            server = one(c)
            process = patch_until_a_stage(c, version)
            if fault == "command":
                process.terminate()
                time.sleep(c.rng.choice([0, 3]))
            elif fault == "server":
                revive = crash(c, server, ["kept"])
                within(c.rng.choice([0, 1, 20]), lambda it=process: it.poll() is not None)
                revive()
            else:
                thaw = c.freeze(*c.rng.choice([[STORE], ETCD]))
                time.sleep(3)
                thaw()
            if not succeeds(c, process):
                patch_to(c, version)


@schedule()
def patch_taken_back(c: Cluster) -> None:
    """A version that was never open must leave no trace, and the same patch must work later."""
    stage(c, 1)
    stage(c, 2)
    with excusing(c, "beyond"):
        began = time.time()
        patch_to(c, 2, "--keep-closed")
        time.sleep(3)
        patch_to(c, 1)
        recovers(c, "P1")
        c.tell("era", Text="patch", Began=began, At=time.time())
    pause(c, 5)
    with patching(c, 2):
        patch_to(c, 2)


@schedule(followers=2)
def patch_missed(c: Cluster) -> None:
    """A server is cut off during a patch, and reaches the others again before it reaches etcd. The backend goes on asking it."""
    for version in 2, 3:
        server = one(c)
        with patching(c, version):
            mend_etcd = c.cut([server], ETCD)
            mend_rest = c.cut([server], [STORE, *(it for it in c.ids if it != server)])
            time.sleep(3)
            patch_to(c, version)
            mend_rest()
            time.sleep(5)
            mend_etcd()
            has_followed = within(30, lambda it=server, new=version: c.status(it).get("game_version") == new)
            c.hold("P1", has_followed, f"server {server} has not followed the patch")
