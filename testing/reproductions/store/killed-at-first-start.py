"""`surefoot store` is killed at each of the first syncs of its first start, and is started again.

With --control, it is killed at the same points of its second start.
"""

from kit import *


def is_listening(cluster):
    return subprocess.run(["nsenter", "-t", str(cluster.hosts[STORE].pid), "-n", "ss", "-Hltn"], capture_output=True).stdout


def starts(cluster):
    store = cluster.start_embedded()
    within(10, lambda: store.poll() is not None or is_listening(cluster))
    time.sleep(0.7)
    is_up = store.poll() is None
    cluster.kill(STORE)
    return is_up


def check(cluster, is_control):
    refused, kills = [], 0
    for call, nth in [(call, nth) for call in ["pwrite64", "fdatasync"] for nth in [1, 2, 3, 4]]:
        shutil.rmtree(cluster.dir / "store", ignore_errors=True)
        if is_control and not starts(cluster):
            raise Unsure("a new store does not start")
        store = cluster.start_embedded(["strace", "-f", "-o/dev/null", f"-etrace={call}", f"-einject={call}:signal=KILL:when={nth}"])
        if not within(3, lambda store=store: store.poll() is not None):
            cluster.kill(STORE)
            continue
        kills += 1
        if not (starts(cluster) or starts(cluster)):
            refused.append(f"{call} {nth}")
            say(f"killed at {call} {nth}, it now says: {cluster.log(STORE).strip().splitlines()[-1]}")
    if not kills:
        raise Unsure("no kill was delivered")
    if refused:
        raise Bug(f"after {len(refused)} of {kills} kills ({', '.join(refused)}), the store never starts again")
    return f"the store started again after each of {kills} kills"


main(check)
