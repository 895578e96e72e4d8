"""Builds studio/, a game and a backend on the unchanged crates. Set STUDIO_DIR to keep the build between runs."""
import fcntl

import kit
from kit import *


def build():
    at = Path(os.environ.get("STUDIO_DIR") or kit.DIR / "studio")
    at.mkdir(parents=True, exist_ok=True)
    # Several scripts may share the directory.
    fcntl.flock(lock := os.open(at, os.O_RDONLY), fcntl.LOCK_EX)
    source = Path(__file__).resolve().with_name("studio")
    shutil.copytree(source / "src", at / "src", dirs_exist_ok=True)
    (at / "Cargo.toml").write_text((source / "Cargo.toml.in").read_text().replace("CHECKOUT", str(kit.CHECKOUT)))
    for name in ("Cargo.lock", "rust-toolchain.toml"):
        shutil.copy(kit.CHECKOUT / name, at)
    subprocess.run(["cargo", "build", "--offline", "--quiet", f"--target-dir={at}/target"], cwd=at, check=True)
    for name in ("glider", "backend", "player"):
        shutil.copy(at / "target/debug" / name, kit.DIR)
    os.close(lock)
    if not os.environ.get("STUDIO_DIR"):
        shutil.rmtree(at)


def backend(servers):
    """A process with one AdminClient, as a function from a line to the words of its answer."""
    env = {**os.environ, "SUREFOOT_CLUSTER": ",".join(f"127.0.0.1:76{n}0" for n in servers), "SUREFOOT_SECRETS": str(kit.SECRETS)}
    it = subprocess.Popen([kit.DIR / "backend"], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
    STARTED.append(it)

    def call(*words):
        print(*words, file=it.stdin, flush=True)
        return it.stdout.readline().split()
    return call
