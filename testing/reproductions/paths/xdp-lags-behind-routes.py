"""A relay with AF_XDP has many routes, as a machine that speaks BGP has. Its router is replaced, and says so.

The control has no extra routes. ROUTES=N sets their number, and SOCKETS=1 leaves AF_XDP out.
"""

import socket
import time

from kit import *

RELAY, ROUTES, PATIENCE = 50, int(os.getenv("ROUTES", 200_000)), int(os.getenv("PATIENCE", 60))


def announce(mac):
    """A gratuitous ARP, as VRRP's new master sends."""
    mac, address = bytes.fromhex(mac.replace(":", "")), socket.inet_aton(ROUTER)
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as link:
        link.bind(("lan", 0))
        link.send(b"\xff" * 6 + mac + bytes.fromhex("08060001080006040001") + mac + address + bytes(6) + address)


def check(cluster, is_control):
    cluster.start_embedded()
    cluster.settings["relays"] = json.dumps([f"{lan(RELAY)}:7900"])
    cluster.plug(RELAY)
    cluster.start_all()
    if not is_control:
        # No packet is sent to any of these.
        lines = (f"route add {socket.inet_ntoa(struct.pack('!I', (11 << 24) + 512 * it))}/24 via {ROUTER}\n" for it in range(ROUTES))
        (cluster.dir / "routes").write_text("".join(lines))
        cluster.inside(RELAY, f"ip -batch {cluster.dir}/routes; rm {cluster.dir}/routes")
    # The router is known before the relay starts, as on any machine that has been up for a moment.
    cluster.inside(RELAY, f"""{sys.executable} -c 'import socket; socket.socket(2, 2).sendto(b"", ("{PLAYERS}", 9))'""")
    say("the relay starts")
    cluster.start_relay(RELAY, lan(RELAY), [ip(it) for it in (1, 2, 3)], *([] if os.getenv("SOCKETS") else ["--xdp-interface=lan0"]))
    reach("the relay is ready", 90, lambda: cluster.get(RELAY, "/readyz", 7899)[0] == 200)
    clients = cluster.crowd(12, relayed=True)
    say(f"before: the longest pause was {max(pauses(clients, 4)):.2f} s")
    worst = 0
    for mac in ["02:00:00:00:01:02", "02:00:00:00:01:03"]:
        sh(f"ip link set lan address {mac}")
        announce(mac)
        time.sleep(0.2)
        cluster.inside(RELAY, f"ip neigh show {ROUTER} | grep {mac}")
        began, ticks = time.monotonic() - 0.2, [it.look().tick for it in clients]
        is_back = within(PATIENCE, lambda ticks=ticks: all(it.look().tick > tick for it, tick in zip(clients, ticks)))
        worst = max(worst, took := time.monotonic() - began)
        say(f"{'all played again' if is_back else 'nobody played yet'} after {took:.1f} s: {cluster.get(RELAY, '/readyz', 7899)}, {cluster.metrics(RELAY, 'direct_path_up', 7899)}")
        if worst > 5:
            raise Bug(f"with {ROUTES} routes, all players stood for {'' if is_back else 'over '}{worst:.1f} s, though the kernel knew the new router at once")
        time.sleep(2)
    return f"players paused for {worst:.1f} s at most"


main(check)
