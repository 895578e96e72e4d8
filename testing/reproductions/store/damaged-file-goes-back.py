"""`surefoot store` is stopped with SIGTERM. One bit of the row that it wrote last is flipped.

With --control, the bit is in a row that it wrote earlier.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_embedded()
    cluster.start_all(3)
    early, late = 0x1122334455667788, 0x2233445566778899
    for batch in [[command(7, early)], [command(it, it) for it in range(100, 600)], [command(8, late)]]:
        cluster.ask("/v1/commands", batch)
        sessions = {"sessions": [it["session"] for it in batch]}
        reach("they are saved", 20, lambda sessions=sessions: not any(it["online"] for it in cluster.ask("/v1/read", sessions)))
    cluster.processes[STORE].terminate()
    say(f"the store exits with {cluster.processes[STORE].wait()}")
    file = cluster.dir / "store/players.redb"
    data, id = file.read_bytes(), early if is_control else late
    if struct.pack("<Q", id) not in data:
        raise Unsure("the row is not in the file")
    file.write_bytes(data.replace(struct.pack("<Q", id), struct.pack("<Q", id ^ 1)))
    store = cluster.start_embedded()
    if within(6, lambda: store.poll() is not None):
        return f"it refuses the file: {cluster.log(STORE).splitlines()[-1]}"
    status, answer = cluster.call("GET", "/v1/players/8")
    if status == 200 and [it["hex"] for it in answer["commands"]["pending"]] == [command(8, late)["hex"]] and not is_control:
        return "it has mended the row"
    raise Bug(f"it serves the damaged file. A read of the player gives {status}, and the store is {cluster.status()['store']['health']}")


main(check)
