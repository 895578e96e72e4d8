"""Two view servers are replaced one at a time by two at other addresses, so that two or three run at all times.
Right (V4, V5): those who play meanwhile go on seeing each other.

The control stops only the first old one, which is the one that does not have the players' tile."""
from views import *

begin()
build_game()
cluster = Cluster("surefoot-host")


def serving(among):
    watchers = lambda n: sum(float(it.split()[-1]) for it in get(7750 + n, "/metrics")[1].splitlines() if it.startswith("surefoot_view_watchers"))
    return max(among, key=watchers)


# A quarter of all tiles stay with the last old server to the end. Find the address for which this one does.
views = {n: start_view(cluster, n) for n in range(4)}
time.sleep(1)
play([Viewer(99)], 3)
last = serving(views)
first, *new = set(views) - {last}
for n in new:
    views[n].terminate()
time.sleep(6)
players = [Viewer(id) for id in range(1, 5)]
need("all see each other", play(players, 10, lambda: all(len(it.seen()) == 3 for it in players)))
for old, n in zip([first, last], new):
    start_view(cluster, n), play(players, 3)
    if not (CONTROL and old == last):
        views[old].terminate(), play(players, 3)
newcomer = Viewer(5)
play([*players, newcomer], 30)
need("all play, and a newcomer sees them", len(newcomer.seen()) == 4)
blind = sum(not it.seen() for it in players)
verdict([f"after 30 s, {blind} of 4 players see nobody, and have not asked for another token"] * bool(blind), "all see each other")
