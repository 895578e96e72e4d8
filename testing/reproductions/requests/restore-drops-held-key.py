"""A command with a deadline of ten minutes is applied. The cluster is backed up, and that backup is restored. The player plays for a minute,
with other commands. A held copy of the first command then arrives, within its deadline.

Right: it is applied once. With --control, nothing is restored.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory, postgres="PG" in os.environ)
    cluster.start_all()
    crowd, until = Crowd(cluster, [7]).until_playing(), time.time() + 600
    send = lambda: cluster.command(7, "gift", 1000, life=until - time.time())["receipt"]
    first = send()
    time.sleep(1)
    crowd.leave()
    cluster.until_all_are_stored()
    cluster.must("backup", directory / "backup", quiet=True)
    is_control or cluster.must("restore", directory / "backup", quiet=True)
    crowd, began = Crowd(cluster, [7]).until_playing(), time.monotonic()
    while time.monotonic() < began + 65:
        cluster.command(7, str(time.monotonic()), 0)
        time.sleep(0.4)
    second = send()
    time.sleep(1)
    if (total := cluster.sums([7])[7]) != 1000:
        raise Bug(f"the player's sum is {total}, and not 1000: the receipts have the numbers {first['number']} and {second['number']}")
    return "it was applied once"


main(check)
