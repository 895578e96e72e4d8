"""Each server has two uplinks under one address, and AF_XDP on the active one, as docs/operate/xdp.md says for a bond.

The first switch goes down, and every machine fails over to its second uplink. A bridge stands in for the bond,
since not every kernel has that driver. The control is the same with `io = "sockets"`.
"""

from kit import *

SERVERS = (1, 2, 3)


def check(cluster, is_control):
    cluster.start_embedded()
    for host in SERVERS:
        cluster.plug(host, "first"), cluster.plug(host, "second")
        sh(f"ip link set p{host}second down")
        cluster.inside(host, f"""ip link add name bond address 02:00:00:00:02:0{host} up type bridge; ip link set first master bond; ip link set second master bond
            ip address add {lan(host)}/24 dev bond; ip route add 198.20.0.0/16 via {ROUTER}""")
        cluster.own[host] = {"players.bind": f"{lan(host)}:7000"} | ({} if is_control else {"io": "xdp", "xdp_interface": "first"})
    cluster.start_all()
    clients, spare_token = cluster.crowd(24), cluster.token(500)
    sh("; ".join(f"ip link set p{it}first down; ip link set p{it}second up" for it in SERVERS))
    say(f"the longest pause at the failover is {max(pauses(clients, 4)):.2f} s")
    return judge_logins(cluster, clients, spare_token, 1000)


main(check)
