"""An operator gives a running cluster's etcd a password, in the order that etcd's own clients allow:
make the user, give it to the clients, and only then turn authentication on.

With --control, authentication is on before any server starts.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_etcd()
    cluster.start_embedded()
    for words in ["user add root:secret", "user grant-role root root", "user add surefoot:secret", "role add surefoot",
                  "role grant-permission surefoot --prefix readwrite surefoot/", "user grant-role surefoot surefoot"]:  # fmt: skip
        reach(words, 1, lambda words=words: cluster.etcdctl(ETCD, *words.split()))
    cluster.secrets.write_text(cluster.secrets.read_text() + '\netcd_password = "secret"\n')
    if is_control:
        cluster.etcdctl(ETCD, "auth", "enable")
        cluster.settings["coordinator.user"] = "surefoot"
    cluster.start_all(4)
    clients = cluster.crowd(20)
    cluster.settings["coordinator.user"] = "surefoot"
    if "--etcd-first" in sys.argv:
        cluster.etcdctl(ETCD, "auth", "enable")
        time.sleep(6)
    for server in cluster.ids:
        cluster.processes[server].terminate()
        say(f"server {server} exited with {cluster.processes[server].wait(40)}")
        cluster.start(server)
        if not within(15, lambda server=server: cluster.status(via=server)):
            raise Bug(f"server {server} does not start: {cluster.log(server).splitlines()[-1]}")
        say(f"the longest pause since its start is {max(pauses(clients, 4)):.1f} s")
    cluster.etcdctl(ETCD, "--user=root:secret", "auth", "enable")
    time.sleep(6)
    cluster.settle()
    cluster.kill(1)
    if (longest := max(pauses(clients, 6))) > 5:
        raise Bug("no shard failed over")
    return f"the setting rolled in, and a crash then cost {longest:.2f} s"


main(check)
