"""A relay has two cards, as in a cloud. The second takes players, and a rule routes what leaves from its address.

The relay binds 0.0.0.0, as docs/operate/networks.md advises for such a host, with AF_XDP on the second card.
The players' NAT lets in only what comes from the address that they asked. The control is the same with sockets.
"""

from kit import *

RELAY = 50


def check(cluster, is_control):
    cluster.start_embedded()
    cluster.settings["relays"] = json.dumps([f"{lan(RELAY)}:7900"])
    cluster.plug(RELAY)
    cluster.inside(RELAY, f"ip route del 198.20.0.0/16; ip route add default via {ROUTER} table 5; ip rule add from {lan(RELAY)} lookup 5")
    sh(f"nft 'table ip nat {{ chain in {{ type filter hook input priority 0; udp sport 7900 ip saddr != {lan(RELAY)} counter drop; }}; }}'")
    cluster.start_all()
    cluster.start_relay(RELAY, "0.0.0.0", [ip(it) for it in cluster.ids], *([] if is_control else ["--xdp-interface=lan0"]))
    reach("the relay is ready", 15, lambda: cluster.get(RELAY, "/readyz", 7899)[0] == 200)
    clients = [cluster.join(token=cluster.token(it, True)) for it in range(1, 9)]
    if within(12, lambda: all(it.look().has_state for it in clients)):
        return "all play"
    say([it[28:] for it in cluster.log(f"relay-{RELAY}").splitlines()])
    strays = re.search(r"packets (\d+)", subprocess.check_output(["nft", "list", "ruleset"], text=True))[1]
    if strays == "0":
        raise Unsure("nobody plays, for another reason")
    raise Bug(f"{sum(it.look().has_state for it in clients)} of 8 play, and the relay is ready. {strays} replies came from its other address")


main(check)
