"""One server's log goes to a pipe whose reader has stalled. The server then has to end with an error.

By default, a second server takes its ID. With --stop, all get SIGTERM while the store is away, which
must give exit code 4 within 35 s. With --closed, the same, but the pipe's reader has gone.
With --control the pipe has room.
"""

import contextlib

from kit import *


def check(cluster, is_control):
    cluster.start_etcd()
    cluster.start_embedded()
    cluster.settings["node.founding_servers"] = 4
    os.mkfifo(pipe := cluster.dir / "pipe")
    reader = os.open(pipe, os.O_RDWR | os.O_NONBLOCK)
    for server in range(1, 5):
        cluster.start(server, ["sh", "-c", f'exec "$@" >{pipe} 2>&1', "sh"] if server == 4 else [])
    cluster.settle()
    cluster.crowd(20)
    first, is_twin = cluster.processes[4], not {"--stop", "--closed"} & set(sys.argv)
    if is_control:
        os.read(reader, 1 << 20)
    elif "--closed" in sys.argv:
        os.close(reader)
    else:
        with contextlib.suppress(BlockingIOError):
            while os.write(reader, b"\n"):
                pass
    if is_twin:
        cluster.processes["first"], cluster.homes["first"] = first, 4
        cluster.settings["data"] = cluster.dir / "second"
        cluster.start(4, host=14)
        reach("the second server serves", 10, lambda: cluster.call("GET", "/healthz", via=4)[0] == 200)
    else:
        cluster.kill(STORE)
        for server in cluster.ids:
            cluster.processes[server].terminate()
    if not within(40, lambda: first.poll() is not None):
        raise Bug(f"the server had not ended after 40 s. /healthz gives {cluster.call('GET', '/healthz', via='first' if is_twin else 4, timeout=2)}")
    if first.returncode != (1 if is_twin else 4):
        raise Bug(f"the server ended with {first.returncode}")
    return f"the server exited with {first.returncode}"


main(check)
