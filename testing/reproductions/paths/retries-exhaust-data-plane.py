"""A server asks dpdk-testpmd for one queue too many, which docs/operate/memif.md lists as a mistake. A minute later it is corrected.

The data plane has the usual limit of 1,024 open files. In the control the server is right from the start.
"""

import resource

from kit import *


def check(cluster, is_control):
    cluster.start_embedded()
    plane = cluster.start_data_plane([1]).pid
    resource.prlimit(plane, resource.RLIMIT_NOFILE, (1024, 1024))
    cluster.own[1]["memif.queues"] = 1 if is_control else 2
    cluster.start_all()
    files = lambda: len(os.listdir(f"/proc/{plane}/fd"))
    within(5 if is_control else 80, lambda: files() > 1020)
    before = files()
    if within(2, lambda: before < files() <= 1020):
        raise Unsure("the data plane's files are still running out")
    say(f"the data plane has {files()} open files")
    cluster.processes[1].terminate()
    cluster.processes[1].wait()
    cluster.own[1]["memif.queues"] = 1
    cluster.start(1)
    if within(15, lambda: cluster.get(1, "/readyz")[0] == 200):
        return "the corrected server is ready"
    if not cluster.is_running("plane"):
        raise Unsure("the data plane has crashed")
    told = [it for it in cluster.log(1).splitlines() if "memif link" in it][-1]
    raise Bug(f"the corrected server gets no link, since its retries have left the data plane with {files()} open files. It logs: {told[28:]}")


main(check)
