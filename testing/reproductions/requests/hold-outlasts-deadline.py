"""A playing player is sent 8,192 commands with a deadline of 56 s. Well after that deadline, it is sent one more.

Right: it is taken, since the limit applies only until the deadline. With --control, the deadline is 54 s.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory)
    cluster.start_all()
    Crowd(cluster, [7]).until_playing()
    for page in range(8):
        batch = [{"session": "7", "key": f"{page}-{it}", "hex": struct.pack("<Q8x", 1).hex()} for it in range(1024)]
        if {it["status"] for it in cluster.ask("/v1/commands", batch, life=54 if is_control else 56.5)} != {200}:
            raise NotReached("a command was refused")
    over = time.monotonic() + 57
    time.sleep(60)
    one = lambda: cluster.call("POST", "/v1/players/7/commands", {"key": "last", "hex": bytes(16).hex()})
    while (answer := one())[0] != 200:
        if time.monotonic() > over + 40:
            raise Bug(f"40 s after the last deadline, a command still gets {answer}")
        time.sleep(2)
    return "the command was taken"


main(check)
