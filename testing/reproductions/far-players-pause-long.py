"""Players have clean links with a round trip of 1.9 s. Their server is killed. None may pause for over 2 s beyond its own round trip.

With --control the round trip is 1.3 s. It shows only in some runs.
"""

import ctypes
import socket
import time
from collections import deque
from typing import ClassVar

from kit import Cluster, Crowd, command, main, need, now
from walls import WALL


class Address(ctypes.Structure):
    _fields_ = [("ip", ctypes.c_uint8 * 16), ("port", ctypes.c_uint16), ("ip_version", ctypes.c_uint16)]


class FarCrowd(Crowd):
    """Each has a socket of its own, and holds what it sends and what it gets for half of the round trip."""

    round_trip_s = 0.0
    longest_s: ClassVar[dict[int, float]] = {}  # Between two states that applied an input.

    def play(self) -> None:
        links: dict[int, tuple[socket.socket, deque, deque]] = {}
        state, moved = (ctypes.c_int64 * 9)(), {}
        out, size, address = ctypes.create_string_buffer(1500), ctypes.c_size_t(), Address(ip_version=4)

        def call(name: str, *rest: object) -> int:
            return getattr(self.library, f"surefoot_client_{name}")(client, now(), *rest)

        while not self.is_over:
            for session, client in list(self.clients.items()):
                if session not in links:
                    links[session] = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK), deque(), deque()
                (port, up, down), view, due = links[session], self.views[session], time.monotonic() + self.round_trip_s / 2
                try:
                    while True:
                        down.append((due, *port.recvfrom(1500)))
                except BlockingIOError:
                    pass
                while down and down[0][0] <= time.monotonic():
                    _, packet, (host, address.port) = down.popleft()
                    address.ip[:4] = socket.inet_aton(host)
                    call("handle_datagram", ctypes.byref(address), ctypes.create_string_buffer(packet), ctypes.c_size_t(len(packet)))
                while call("input_due") == 0 and call("view", ctypes.byref(view)) == 0:
                    if call("push_input", (ctypes.c_uint64 * 2)(256, view.predicted + 1), ctypes.c_size_t(16)):
                        break
                while call("poll_transmit", ctypes.byref(address), out, ctypes.c_size_t(1500), ctypes.byref(size)) == 0:
                    up.append((due, out.raw[: size.value], (socket.inet_ntoa(bytes(address.ip[:4])), address.port)))
                while up and up[0][0] <= time.monotonic():
                    port.sendto(*up.popleft()[1:])
                call("view", ctypes.byref(view))
                self.library.surefoot_client_confirmed(client, state, ctypes.c_size_t(ctypes.sizeof(state)))
                x, at = moved.setdefault(session, (state[0], due))
                self.longest_s[session] = max(self.longest_s.get(session, 0), due - at)
                if view.has_state and state[0] != x:
                    moved[session] = state[0], due
            time.sleep(0.004)


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    FarCrowd.round_trip_s = 1.3 if is_control else 1.9
    crowd = FarCrowd(c, range(1, 25))
    c.must(1, "POST", "/v1/commands", [command(it, 1, 50) for it in crowd.clients], 10)
    time.sleep(8)
    crowd.longest_s.clear()
    time.sleep(2)
    need("steady play", max(crowd.longest_s.values(), default=1) < 0.5)
    c.kill(1)
    time.sleep(12)
    longest = crowd.longest_s.values()
    late = sum(it > 2 + crowd.round_trip_s for it in longest)
    return not late, f"{late} of {len(longest)} players paused for over 2 s and a round trip. The longest pause was {max(longest):.1f} s"


main(check, game=WALL, settings={"gather_us": 500})
