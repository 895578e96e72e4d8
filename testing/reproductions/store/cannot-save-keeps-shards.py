"""One server of four can read the store but cannot write to it: its path there drops packets of over 1,400 bytes.

It should give its shards to the other three. With --control, that path drops every packet.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_etcd()
    cluster.start_postgres()
    cluster.start_all(4)
    sh(f"""nft 'add table ip narrow; add chain ip narrow path {{ type filter hook forward priority 0; }}
        add rule ip narrow path ip saddr {ip(4)} ip daddr {ip(STORE)} ip length > {0 if is_control else 1400} drop'""")
    failed = []
    for round in range(4):
        clients = [cluster.join(1000 * (round + 1) + it) for it in range(60)]
        within(10, lambda clients=clients: all(it.look().has_state for it in clients))
        failed.append(sum(not it.look().has_state for it in clients))
        seen = {it["id"]: (it["loads"][0]["condition"], it["loads"][0]["store"]) for it in cluster.status()["servers"]}
        say(f"{failed[-1]} of 60 new players got no state in 10 s; shards led: {cluster.leaders()}; {seen}")
        for it in clients:
            it.leave()
    if any(failed[1:]):
        raise Bug(f"server 4 alone cannot save, and keeps its shards: {failed} of 60 logins got no state in 10 s")
    return "every new player logged in"


main(check)
