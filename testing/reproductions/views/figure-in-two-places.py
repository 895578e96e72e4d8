"""An NPC has moved from the source `town` to `cave`, whose lists are later, but `town` still lists it. Four view servers run.
Right (docs/figures.md): it is shown once, from the later list, so a player in the town is not sent it.

The control has one view server."""
from views import *

begin()
build_game()
cluster = Cluster("surefoot-host")
for n in range(1 if CONTROL else 4):
    start_view(cluster, n)
time.sleep(1)
player, IDS, shown = Viewer(1), range(1, 17), []
for turn in range(60):
    now = int(time.time() * 100)
    for source, date, places in [("town", now - 50, {id: 0 for id in [*IDS, 99]}), ("cave", now, {id: id * 5_000_000 for id in IDS})]:
        figures = [{"id": id, "position_mm": [x, 0, 0]} for id, x in places.items()]
        need("a list is taken", cluster.ask("/v1/figures", {"source": source, "world_time": date, "figures": figures})[0] == 200)
    play([player], 0.1)
    shown.append(set(player.seen("figures")))
always = set.intersection(*shown[20:])
need("the town's own figure is shown", 99 in always)
verdict([f"{len(always) - 1} of 16 figures were shown from the earlier list for 4 s"] * (len(always) > 1), "each is shown only from the later list")
