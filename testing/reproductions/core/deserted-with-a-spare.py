"""Three servers have `node.followers = 1`. Players cannot reach server 1 for a few seconds, so it steps aside for its probation.
Ten seconds later the player store goes away. Every shard is `protected`, so server 3 is stopped with SIGTERM. Nobody may pause for over 2 s.
In the control, server 1 never steps aside."""
import time

from kit import PLAYERS, STORE, Cluster, main, need, within


def run(control):
    c = Cluster({1: {}, 2: {}, 3: {}}, {"cluster.shards": 24, "node.followers": 1})
    need("a protected cluster", within(30, c.is_protected))
    c.play(range(1, 49))
    time.sleep(2)
    if not control:
        mend = c.cut([PLAYERS], [1])
        need("a server that steps aside", within(10, lambda: c.conditions(2)[1] == ["cut_off_from_players 0"]))
        mend()
    time.sleep(10)
    c.kill(STORE)
    time.sleep(3)
    need("a protected cluster", within(3, c.is_protected))
    c.say(f"{c.health()} {c.conditions()}")
    since = time.monotonic()
    c.stop(3)
    time.sleep(3)
    stopped = [it for it in c.pauses(since).values() if it > 2]
    c.say(f"{c.health()} {c.conditions()}")
    return c.wrongs() + [f"every shard was protected, and at one SIGTERM {len(stopped)} of 48 players paused, for up to {max(stopped)} s" for _ in stopped[:1]]


main(run)
