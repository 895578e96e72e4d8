#!/usr/bin/env python3
"""Has a build of Surefoot write the stored data that `stored_data.rs` opens.

Usage, as root: make.py FOLDER_WITH_THE_PROGRAMS NAME [tally]
It writes NAME-embedded.tar.gz and NAME-etcd-postgres.tar.gz beside itself. Skyreach has no facts
or events, so Puck writes a second pair, NAME-puck-*.tar.gz, for its own `stored_data.rs`.
With `tally`, it writes only NAME-tally-embedded.tar.gz, of rules in C that announce no events.
No build after 5205a21d loads those.
"""

import base64
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import tomllib
import urllib.request
from contextlib import ExitStack
from itertools import product
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

HOST = "127.0.118.100"
SERVERS = range(3)
SHARDS = 4
EARLY, LATE = list(range(100, 112)), list(range(106, 118))
DELETED, KICKED, ONLY_COMMANDED = 100, 200, 201
POSTGRES = max(Path("/usr/lib/postgresql").glob("*/bin"))
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]
SCENARIO = """name = "visit"
duration_s = 4
measure_from_s = 1
[[population]]
name = "players"
share = 1.0
join_s = [0, 0.2]
ids = "sequential"
id_start = {}
"""


class World:
    """Three servers of one build, and the commands that they have confirmed."""

    program = "surefoot"

    def __init__(self, programs: Path, folder: Path, cleanup: ExitStack) -> None:
        self.surefoot, self.lab = str(programs / self.program), f"{programs / self.program}-lab"
        self.flags: list[list[str]] = []
        self.level: list[str] = []
        self.expected: dict[str, Any] = {}
        self.folder, self.cleanup = folder, cleanup
        self.servers: list[subprocess.Popen[bytes]] = []
        self.commands: list[dict[str, Any]] = []
        self.run(self.surefoot, "secrets", "secrets.toml")
        self.bearer = tomllib.loads((folder / "secrets.toml").read_text())["admin"][0]
        self.access = ["--cluster=127.0.118.1:27600", "--secrets=secrets.toml"]

    def run(self, *command: str) -> str:
        return subprocess.check_output(command, cwd=self.folder, text=True)

    def start(self, *command: str) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, cwd=self.folder, stdout=DEVNULL, stderr=DEVNULL)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.terminate)
        return process

    def serve(self, *settings: str) -> None:
        time.sleep(3)
        for server in SERVERS:
            ports = {"players": 27000, "peers": 27300, "admin": 27600}
            binds = [f"{name}.bind=127.0.118.{server + 1}:{port}" for name, port in ports.items()]
            flags = [f"--set={it}" for it in [*binds, f"cluster.shards={SHARDS}", *settings]]
            flags += [f"--set=id={server}", f"--set=data=data-{server}", "--set=secrets=secrets.toml"]
            self.flags.append(flags)
            self.servers.append(self.start(self.surefoot, "serve", "--workers=2", *flags))
        time.sleep(6)

    def call(self, method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {self.bearer}", "Content-Type": "application/json"}
        headers["Surefoot-Not-After"] = str(int(time.time() + 600) * 100)
        data = None if body is None else json.dumps(body).encode()
        url = f"http://127.0.118.1:27600/v1/{path}"
        with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method)) as it:
            return json.loads(it.read() or "null")

    def command_for(self, session: int) -> object:
        return {"teleport": {"x": session, "y": 300, "z": 0}}

    def teleport(self, sessions: list[int], key: str) -> None:
        for session in sessions:
            body = {"key": key, "command": self.command_for(session)}
            receipt = self.call("POST", f"players/{session}/commands", body)
            self.commands.append({"session": str(session), "key": key, "receipt": receipt})

    def visit(self, sessions: list[int]) -> subprocess.Popen[bytes]:
        """The lab's verdict is of no use here: it did not send the commands that its players see."""
        (self.folder / "visit.toml").write_text(SCENARIO.format(sessions[0]))
        flags = [f"--sessions={len(sessions)}", "--rigour=safety", "--quiet", *self.access]
        return self.start(self.lab, "load", "visit.toml", *flags, *self.level)

    def read(self, sessions: list[int]) -> dict[str, Any]:
        return {it["session"]: it for it in self.call("POST", "read", {"sessions": sessions})}

    def live(self) -> dict[str, Any]:
        """Goes through a restore, visits, commands, a deletion and a kick. Returns the players."""
        self.run(self.surefoot, "backup", "backup.jsonl", *self.access)
        self.run(self.surefoot, "restore", "backup.jsonl", *self.access)
        self.teleport(EARLY, "applied")
        self.visit(EARLY).wait()
        time.sleep(3)
        self.teleport([*EARLY[1:4], ONLY_COMMANDED], "pending")
        self.call("DELETE", f"players/{DELETED}?key=ticket")
        self.call("POST", f"players/{KICKED}/kick")
        time.sleep(3)
        return self.read([*EARLY, ONLY_COMMANDED])

    def stop(self, players: dict[str, Any]) -> None:
        for server in self.servers:
            server.terminate()
        for server in self.servers:
            server.wait()
        expected = {"players": list(players.values()), "commands": self.commands}
        (self.folder / "expected.json").write_text(json.dumps(expected | self.expected))


class LivingWorld(World):
    """Puck, with facts, unread events, pending commands, a barred token, and a patch."""

    program = "puck"

    def live(self) -> dict[str, Any]:
        def put(*names: int) -> None:
            door = {"from": 1, "until": 2 + len(names)}
            facts = {
                f"door {it}": {"min_mm": [it * 10, 0, 0], "max_mm": [it * 10 + 5, 0, 0], "fact": door}
                for it in names
            }
            self.call("POST", "facts", {"put": facts})

        put(0, 1, 2, 3, 4)
        self.run(self.surefoot, "backup", "backup.jsonl", *self.access)
        self.run(self.surefoot, "restore", "backup.jsonl", *self.access)
        self.visit(EARLY).wait()
        self.call("POST", "facts", {"delete": ["door 1"]})
        (self.folder / "rink").write_text("40000")
        self.level = ["--world=rink"]
        for flags in self.flags:
            self.run(self.surefoot, "stage", *self.level, *flags)
        self.run(self.surefoot, "patch", *self.level, *self.flags[0])
        time.sleep(3)
        put(2, 5)
        token = self.call("POST", "tokens", {"session": KICKED, "valid_s": 2**32 - 1})["token"]
        self.call("POST", f"players/{KICKED}/kick")
        self.visit(LATE).wait()
        time.sleep(5)
        self.teleport(EARLY[:3], "pending")
        time.sleep(3)
        self.expected = {"facts": self.call("GET", "facts"), "barred_token": token}
        self.expected["secrets"] = (self.folder / "secrets.toml").read_text()
        return self.read([*EARLY, *LATE])

    def command_for(self, session: int) -> object:
        return {"at": [session, 0]}

    def stop(self, players: dict[str, Any]) -> None:
        self.expected["events"] = self.call("POST", "events", {})["events"]
        super().stop(players)
        for server in SERVERS:
            shutil.rmtree(self.folder / f"data-{server}/releases")


class SilentWorld(World):
    """Tally, whose one player has two unread events and a pending command."""

    program = "surefoot-host"

    def __init__(self, programs: Path, folder: Path, cleanup: ExitStack) -> None:
        sdk = Path(__file__).resolve().parents[4] / "sdk"
        cc = ["cc", "-O2", "-DEVENTS=4", "-DANNOUNCES=-1", f"-I{sdk}/c/include", f"{sdk}/host/tests/tally/tally.c"]
        subprocess.check_call([*cc, "-shared", "-fPIC", "-o", "tally.so"], cwd=folder)
        client = [f"{sdk}/examples/play.c", f"{programs}/libsurefoot_c.so"]
        subprocess.check_call([*cc, *client, "-o", "play"], cwd=folder)
        os.environ["SUREFOOT_GAME"] = str(folder / "tally.so")
        super().__init__(programs, folder, cleanup)

    def live(self) -> dict[str, Any]:
        def send(key: str) -> None:
            self.call("POST", "players/1/commands", {"key": key, "hex": "0100000000000000"})

        send("first")
        send("second")
        token = self.call("POST", "tokens", {"session": 1})["token"]
        self.run("env", f"SUREFOOT_TOKEN={token}", "./play", "2")
        time.sleep(3)
        send("pending")
        self.expected["events"] = self.call("POST", "events", {})["events"]
        return self.read([1])


def at_rest(world: World) -> list[str]:
    start_embedded(world)
    world.stop(world.live())
    return ["coordinator", "store"]


def start_embedded(world: World) -> subprocess.Popen[bytes]:
    flags = [f"--bind={HOST}:27800", "--data=store", "--secrets=secrets.toml"]
    store = world.start(world.surefoot, "store", *flags)
    world.serve("coordinator.dir=coordinator", f"store.url=surefoot://{HOST}:27800", "node.saved=disk")
    return store


def embedded(world: World) -> list[str]:
    """The store is killed during the last visits, so those are only on the sealed disks."""
    store = start_embedded(world)
    players = world.live()
    world.run(world.surefoot, "backup", "backup.jsonl", *world.access)
    lab = world.visit(LATE)
    time.sleep(2.5)
    store.kill()
    world.teleport(LATE, "only on the disks")
    lab.wait()
    time.sleep(8)
    world.stop(players | world.read(LATE))
    return ["coordinator", "store", "backup.jsonl"]


def etcd_postgres(world: World) -> list[str]:
    etcd = f"http://{HOST}:23790"
    flags = [f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}"]
    world.start("etcd", "--data-dir=etcd", f"--listen-peer-urls=http://{HOST}:23792", *flags)
    shutil.chown(world.folder, "postgres")
    world.run(*AS_POSTGRES, str(POSTGRES / "initdb"), "--auth=trust", "--username=surefoot", "pg")
    world.start(*AS_POSTGRES, str(POSTGRES / "postgres"), "-D", "pg", "-h", HOST, "-k", "")
    url = f"postgres://surefoot@{HOST}/postgres?sslmode=disable"
    world.serve(f'coordinator.etcd=["{etcd}"]', f"store.url={url}", "store.allow_unsafe_commits=true")
    world.stop(world.live())
    world.run(str(POSTGRES / "pg_dump"), "--no-owner", "--file=store.sql", url)
    found = world.run("etcdctl", f"--endpoints={etcd}", "get", "--prefix", "", "--write-out=json")
    keys = [
        {name: base64.b64decode(it[name]).decode() for name in ("key", "value")}
        | {"version": it["version"]}
        for it in json.loads(found)["kvs"]
    ]
    (world.folder / "etcd.json").write_text(json.dumps(keys, indent=1))
    return ["etcd.json", "store.sql"]


def main() -> None:
    programs, build = Path(sys.argv[1]).resolve(), sys.argv[2]
    kinds = [("embedded", embedded), ("etcd-postgres", etcd_postgres)]
    worlds = [(build, World), (f"{build}-puck", LivingWorld)]
    if sys.argv[3:] == ["tally"]:
        worlds, kinds = [(f"{build}-tally", SilentWorld)], [("embedded", at_rest)]
    for (name, world), (kind, make) in product(worlds, kinds):
        with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
            parts = make(world(programs, Path(folder), cleanup))
            with tarfile.open(Path(__file__).with_name(f"{name}-{kind}.tar.gz"), "w:gz") as sample:
                for part in [*parts, *(f"data-{it}" for it in SERVERS), "expected.json"]:
                    sample.add(Path(folder) / part, part)


if __name__ == "__main__":
    main()
