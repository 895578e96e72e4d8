"""Server 1's wall clock is 5 s ahead, and is outvoted. The link between servers 2 and 3 is cut. Every shard is served, and every server has a date.

Right: every server issues tokens, and a kick through server 1, which reaches everybody, succeeds. So it was at 04a29ea8.
With --control, the link is cut but no clock is wrong.
"""
from kit import *


def check(binaries, directory, is_control):
    cluster = Cluster(binaries, directory, pausable=[1], postgres="PG" in os.environ)
    cluster.start_all()
    with open(directory / "paused-ns-1", "r+b") as file:
        file.write(struct.pack("<q", 0 if is_control else -5 * 10**9))
    time.sleep(3)
    cluster.cut([2], [3])
    time.sleep(6)
    tokens = {it: cluster.call("POST", "/v1/tokens", {"session": "7"}, via=it) for it in cluster.ids}
    kicks = []
    for it in [background(lambda it=it: kicks.append(cluster.call("POST", f"/v1/players/{it}/kick", via=1)[0])) for it in range(1, 13)]:
        it.join()
    for session in range(1, 13):
        cluster.command(session, "works", 1, via=1)
    verdict = f"tokens got { {it: body.get('error', status) for it, (status, body) in tokens.items()} }, kicks got {dict(Counter(kicks))}, and 12 commands of 12 were taken"
    if set(kicks) != {204} or any(status != 200 for status, _ in tokens.values()):
        raise Bug(verdict)
    return verdict


main(check)
