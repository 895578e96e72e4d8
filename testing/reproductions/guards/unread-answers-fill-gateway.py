"""One address, with no token, opens more connections to a gateway than its port holds. On each it
asks for /certificate many times, with a chunked body of one byte, and reads nothing. A browser at
another address must still get in, and the first must keep to about its share of connections.

With --control, those connections ask only once.

It shows only in some runs.
"""

import resource

from kit import *

DESCRIPTORS, MAX_BROWSERS, GATEWAY = 2048, 100, ("127.0.0.1", 7950)
SHARE = 2 * MAX_BROWSERS // 4
QUESTION = b"GET /certificate HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"
UPGRADE = (b"GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
           b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")


def browser_gets_in():
    try:
        with socket.create_connection(GATEWAY, 3, ("127.0.0.3", 0)) as link:
            link.sendall(UPGRADE)
            return b" 101 " in link.recv(100)
    except OSError:
        return False


def check(cluster, is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    cluster.start()
    cluster.run("relay", "prlimit", f"--nofile={DESCRIPTORS}", cluster.programs / "surefoot", "relay", "--servers=127.0.0.1:7010",
                f"--secrets={cluster.secrets_file}", f"--browsers={GATEWAY[0]}:{GATEWAY[1]}", f"--max-browsers={MAX_BROWSERS}")
    need("a browser's WebSocket", within(10, browser_gets_in))
    held = []
    for nth in range(DESCRIPTORS // 4 + 150):
        link = socket.socket()
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
        link.settimeout(1)
        link.bind(("127.0.0.2", 0))
        held.append(link)
        try:
            link.connect(GATEWAY)
            link.sendall(QUESTION * (1 if is_control else 1500))
        except OSError:
            pass
        # The last ones take the places of any that the gateway still counts as idle.
        time.sleep(0.015 if nth < DESCRIPTORS // 4 + 120 else 0.1)
    time.sleep(1)
    kept = sum(it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\1" for it in held)
    admitted = sum(time.sleep(0.3) or browser_gets_in() for _ in range(10))
    say(f"the one address keeps {kept} connections, and its share is about {SHARE}; {admitted} of 10 browsers elsewhere got in")
    if admitted < 10 or kept > 2 * SHARE:
        raise Bug(f"one address holds {kept} connections, and {10 - admitted} of 10 browsers at another were shut out")
    return "one address kept to its share, and other browsers got in"


main(check)
