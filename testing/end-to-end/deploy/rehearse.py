#!/usr/bin/env python3
"""Applies deploy/kubernetes to a real control plane, and scales the servers down and up.

usage: rehearse.py [--ipv6] PUCK_SERVER

It needs root, etcd, and kube-apiserver, kube-controller-manager, kube-scheduler and kubectl on the
PATH: conda-forge has them as `kubernetes-server` and `kubernetes-client`. All runs in a network
namespace of its own. `Kubelet` stands in for the nodes, and `surefoot store` for PostgreSQL.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

DAY, NIGHT, NIGHTS = 14, 6, 3
NODES = 15
WORLD = "5000\n"
Object = dict[str, Any]
started: list[subprocess.Popen[bytes]] = []


def run(*command: str, stdin: str | None = None) -> str:
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stdout}{done.stderr}")
    return done.stdout


def start(name: str, command: list[str], env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "ab") as log:
        started.append(subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | (env or {})))
    return started[-1]


def kube(*arguments: str, stdin: str | None = None) -> str:
    return run("kubectl", "--kubeconfig=kubeconfig", "--namespace=surefoot", *arguments, stdin=stdin)


def wait_until(what: str, holds: Callable[[], object]) -> None:
    began = time.monotonic()
    while time.monotonic() - began < 180:
        try:
            if holds():
                print(f"{time.monotonic() - began:5.1f} s until {what}", flush=True)
                return
        except (RuntimeError, OSError):
            pass
        time.sleep(0.5)
    raise TimeoutError(what)


def start_control_plane() -> None:
    run("openssl", "genrsa", "-out", "accounts.key", "2048")
    Path("tokens").write_text("token,admin,admin,system:masters\n")
    Path("kubeconfig").write_text(json.dumps({
        "clusters": [{"name": "it", "cluster": {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}}],
        "users": [{"name": "it", "user": {"token": "token"}}],
        "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}], "current-context": "it"}))
    start("kube-etcd", ["etcd", "--data-dir=kube-etcd"])
    start("apiserver", [
        "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--bind-address=127.0.0.1", "--cert-dir=certs",
        "--advertise-address=10.9.0.1", "--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/24",
        "--token-auth-file=tokens", "--service-account-key-file=accounts.key", "--service-account-issuer=it",
        "--service-account-signing-key-file=accounts.key", "--disable-admission-plugins=TaintNodesByCondition",
        "--feature-gates=PodTopologyLabelsAdmission=true"])
    wait_until("the API server answers", lambda: kube("get", "--raw=/readyz"))
    common = ["--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"]
    start("controllers", ["kube-controller-manager", "--controllers=*,-node-lifecycle-controller", *common])
    start("scheduler", ["kube-scheduler", *common])
    nodes: list[Object] = [{
        "apiVersion": "v1", "kind": "Node",
        "metadata": {"name": f"node-{n}", "labels": {
            "kubernetes.io/hostname": f"node-{n}", "topology.kubernetes.io/zone": f"zone-{n % 3}",
            "surefoot/relay": str(n == 3).lower(), "surefoot/view": str(n in (1, 2)).lower()}},
        "status": {"allocatable": {"cpu": "16", "memory": "32Gi", "pods": "20"}}} for n in range(1, NODES + 1)]
    volumes: list[Object] = [{
        "apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": f"volume-{n}"},
        "spec": {"capacity": {"storage": "50Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": f"/{n}"}}}
        for n in range(DAY + 6)]
    kube("create", "--filename=-", stdin=json.dumps({"apiVersion": "v1", "kind": "List", "items": nodes + volumes}))


class Kubelet(threading.Thread):
    """Runs each pod as a process, at a new address. A directory stands for each volume, and /etc/hosts for DNS."""

    def __init__(self, program: str, is_ipv6: bool) -> None:
        super().__init__(daemon=True)
        self.program, self.is_ipv6, self.addresses = program, is_ipv6, 0
        self.ips: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.stopping: set[str] = set()
        self.failures: list[str] = []
        self.store = self.host(self.new_address()) + ":7800"

    def new_address(self) -> str:
        self.addresses += 1
        ip = f"fd00::{self.addresses:x}" if self.is_ipv6 else f"10.1.0.{self.addresses}"
        run("ip", "address", "add", ip, "dev", "lo", *["nodad"] * self.is_ipv6)
        return ip

    def host(self, ip: str) -> str:
        return f"[{ip}]" if self.is_ipv6 else ip

    def run(self) -> None:
        while True:
            pods = [it for it in json.loads(kube("get", "pods", "--output=json"))["items"] if "nodeName" in it["spec"]]
            hosts = "127.0.0.1 localhost\n"
            for pod in pods:
                name, uid, service = pod["metadata"]["name"], pod["metadata"]["uid"], pod["spec"].get("subdomain")
                self.ips[uid] = self.ips.get(uid) or self.new_address()
                hosts += f"{self.ips[uid]} {name}.{service} {service}\n" if service else ""
            with open("hosts", "r+") as file:
                file.write(hosts.ljust(8192, "\n"))
            for pod in pods:
                self.tend(pod, pod["metadata"]["name"], pod["metadata"]["uid"])
            time.sleep(0.3)

    def tend(self, pod: Object, name: str, uid: str) -> None:
        process = self.processes.get(uid)
        if "deletionTimestamp" not in pod["metadata"]:
            if not name.startswith("postgres") and (process is None or process.poll() is not None):
                self.processes[uid] = self.start_pod(pod, name, self.ips[uid])
        elif process and process.poll() is None:
            if uid not in self.stopping:
                self.stopping.add(uid)
                process.terminate()
        else:
            self.failures += [f"{name} ended with {process.returncode}"] if process and process.returncode else []
            kube("delete", "pod", name, "--force", "--grace-period=0", "--wait=false")

    def start_pod(self, pod: Object, name: str, ip: str) -> subprocess.Popen[bytes]:
        container, env = pod["spec"]["containers"][0], dict[str, str]()
        fields = {"metadata.name": name, "spec.nodeName": pod["spec"]["nodeName"], "status.podIP": ip, "status.hostIP": ip}
        fields |= {f"metadata.labels['{key}']": value for key, value in pod["metadata"]["labels"].items()}

        def expand(text: str) -> str:
            text = re.sub(r"\$\((\w+)\)", lambda it: env.get(it[1], it[0]), text)
            return re.sub(r"/(etc/surefoot|var/lib)/", lambda it: f"{Path.cwd()}/{name}{it[0]}", text)

        for it in container["env"]:
            env[it["name"]] = expand(it["value"]) if "value" in it else fields[it["valueFrom"]["fieldRef"]["fieldPath"]]
        volumes = {it["name"]: it for it in pod["spec"]["volumes"]}
        for mount in container["volumeMounts"]:
            path, volume = Path(expand(mount["mountPath"])), volumes[mount["name"]]
            path.mkdir(parents=True, exist_ok=True)
            if "secret" in volume:
                shutil.copytree(volume["secret"]["secretName"], path, dirs_exist_ok=True)
            elif "configMap" in volume:
                files = json.loads(kube("get", "configmap", volume["configMap"]["name"], "--output=json"))["data"]
                for file, text in files.items():
                    text = re.sub(r'url = "postgres.*\nca = .*', f'url = "surefoot://{self.store}"', expand(text))
                    (path / file).write_text(re.sub(r"^203\S+:7700$", f"{self.host(ip)}:7700", text))
        # As in an image that was built with a world file.
        env["SUREFOOT__WORLD"] = str(Path("world").resolve())
        return start(name, [*container.get("command", [self.program]), *map(expand, container["args"])], env)


def rehearse(program: str, is_ipv6: bool) -> None:
    for file, text in ("hosts", "127.0.0.1 localhost\n"), ("resolv.conf", "nameserver 127.0.0.1\n"):
        Path(file).write_text(text)
        run("mount", "--bind", file, f"/etc/{file}")
    run("ip", "link", "set", "lo", "up")
    start_control_plane()
    Path("world").write_text(WORLD)
    run(program, "secrets", "secrets.toml")
    secrets = Path("secrets.toml").read_text()
    for secret, file, key in ("surefoot", "secrets", ""), ("surefoot-relay", "relay", "relays"), ("surefoot-view", "view", "views"):
        Path(secret).mkdir()
        Path(secret, f"{file}.toml").write_text("".join(it for it in secrets.splitlines(True) if it.startswith(key)))
    shutil.copytree(Path(__file__).resolve().parents[3] / "deploy/kubernetes", "manifests")
    if is_ipv6:
        settings = Path("manifests/kustomization.yaml")
        settings.write_text(settings.read_text().replace("# components:", "components:"))
    kubelet = Kubelet(program, is_ipv6)
    start("store", [program, "store", f"--bind={kubelet.store}", "--data=store", "--secrets=secrets.toml"])
    kube("create", "namespace", "surefoot")
    kube("apply", "--kustomize=manifests", "--validate=strict")
    kubelet.start()

    def call(path: str, body: Object | None = None) -> Any:
        token = re.findall(r'^admin = \["([^"]+)', secrets, re.MULTILINE)[0]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json",
                   "Surefoot-Not-After": str(int((time.time() + 10) * 100))}
        request = urllib.request.Request(f"http://surefoot-0.surefoot:7600{path}", body and json.dumps(body).encode() or None,
                                         headers, method="PUT" if body else "GET")
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10))

    def has_settled(count: int) -> bool:
        status = call("/v1/status")
        staying = [it for it in status["servers"] if not it["has_left"]]
        leaders = {it["leader"]["server"] for it in status["shards"] if it["leader"]}
        heard = [sum(not it["is_silent"] for it in status[kind]) for kind in ("relays", "views")]
        return (len(staying) == len(leaders) == count and heard == [1, 2]
                and all(load["lease_quorum"] == count // 2 + 1 for it in staying for load in it["loads"])
                and all(it["health"]["is"] == "protected" for it in status["shards"]))

    def scale(count: int) -> None:
        kube("scale", "statefulset/surefoot", f"--replicas={count}")
        wait_until(f"{count} servers lead, with a quorum of {count // 2 + 1}, and all is protected", lambda: has_settled(count))
        call("/v1/facts/door", {"min_mm": [0, 0, 0], "max_mm": [9, 9, 9], "fact": {"from": count, "until": 99}})

    for count in [NIGHT, DAY] + [NIGHT, DAY] * NIGHTS:
        scale(count)
    print(run(program, "status", "--cluster=surefoot-0.surefoot:7600", "--secrets=secrets.toml"))
    assert kubelet.is_alive() and not kubelet.failures, kubelet.failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ipv6", action="store_true")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("program", type=Path)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, os.path.abspath(__file__), "--inside", *sys.argv[1:]])
    program, directory = str(options.program.resolve()), tempfile.mkdtemp(prefix="surefoot-kubernetes-")
    os.chdir(directory)
    print(f"If this fails, the logs stay in {directory}", flush=True)
    try:
        rehearse(program, options.ipv6)
    finally:
        for process in started:
            process.kill()
            process.wait()
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
