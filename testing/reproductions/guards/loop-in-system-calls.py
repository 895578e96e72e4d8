"""One player sends an input on which the game's step loops round a system call, and repeats it to each
new owner, as any client does. Ten seconds later, one server of four at most may be out, and other
players must play on.

With --control, the input is harmless.
"""

from concurrent.futures import ThreadPoolExecutor

from kit import *

SECONDS = 10


def check(cluster, is_control):
    cluster.start_faulty(4)
    client, others = Client(cluster, cluster.token(1)), [Client(cluster, cluster.token(it)) for it in range(2, 10)]
    need("play", client.log_in() == "welcome" and client.play(1))
    fatal, end = (b"walk" if is_control else b"loop").ljust(16, b"\0"), now() + SECONDS
    while now() < end:
        client.send_body(bytes([17, client.version & 255]) + varint(client.tick) + b"\1" + fatal)
        until = now() + 0.01
        while packet := client.receive(until - now()):
            client.read(packet)
            notice = packet[0] == 8 and unseal(client.key, b"\x08\0\0\0" + packet[1:13], packet, 13)
            if notice and notice[0] == 1:
                client.version, client.route = max((client.version, client.route), Reader(notice[1:]).route())
    with ThreadPoolExecutor(16) as pool:
        health = pool.map(lambda n: cluster.ask("/healthz", via=n, timeout=5)[0], cluster.servers)
        playing = sum(pool.map(lambda it: it.log_in(3) == "welcome" and it.play(1) > 0, others))
    lost = sum(code != 200 for code in health)
    say(f"after {SECONDS} s, {lost} of 4 servers fail /healthz, and {playing} of 8 other players can play")
    say("exit codes:", [it.poll() for it in cluster.servers.values()])
    if lost > 1:
        raise Bug(f"one player's input stopped {lost} of 4 servers, and {8 - playing} of 8 other players could not play")
    need("the others' play", playing == 8)
    return "one server at most was lost"


main(check)
