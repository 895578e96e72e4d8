"""One of three servers is down, so no shard can move, although etcd answers. A hypervisor pauses a leader. A command reaches it, and its deadline passes.

Right: the command is not taken when the leader wakes, 6 s after the deadline. With --control, its clocks run on.
"""
from kit import *


def check(binaries, directory, is_control):
    how = os.getenv("HOW", "two")
    cluster = Cluster(binaries, directory, servers=5 if how == "unvouched" else 3, pausable=[1], postgres="PG" in os.environ)
    cluster.start_all()
    last = cluster.ids[-1]
    if how == "two":
        cluster.kill(last)
    elif how == "noetcd":
        cluster.stop_etcd()
    elif how == "unvouched":
        cluster.stop_etcd(), time.sleep(2), cluster.kill(last), cluster.start_etcd()
    time.sleep(5)
    places = cluster.ask("/v1/locate", {"sessions": list(map(str, range(1, 100)))})
    session = next(int(it["session"]) for it in places if it["owner"]["server"] == 1)
    cluster.command(session, "first", 1, via=1)
    cluster.pause(1)
    link = cluster.send("POST", f"/v1/players/{session}/commands", {"key": "late", "hex": struct.pack("<Q8x", 1000).hex()}, 1, life=3)
    time.sleep(9)
    say(f"The owner is {cluster.ask('/v1/locate', {'sessions': [str(session)]})[0]['owner']}, and the shards are {cluster.health()}")
    cluster.wake(1, clocks_stood=not is_control)
    status = link.getresponse().status
    time.sleep(2)
    number = cluster.command(session, "next", 1, via=2)["receipt"]["number"]
    if number != 2:
        raise Bug(f"the command got {status}, and was taken 6 s after its deadline")
    return f"the command got {status}, and was not taken"


main(check)
