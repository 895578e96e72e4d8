"""The only view server is away for a second, and four players log in meanwhile. Right (V4, F4): once it is back, they see their neighbours.

In the control they log in just after it is back."""
from views import *

begin()
build_game()
cluster = Cluster("surefoot-host")
view = start_view(cluster, 0)
time.sleep(1)
early = Viewer(1)
play([early], 2)
view.kill()
play([early], 1)
late = [Viewer(id) for id in range(2, 6) if not CONTROL]
start_view(cluster, 0)
play([early, *late], 0.5)
late += [Viewer(id) for id in range(2, 6) if CONTROL]
say(f"the tokens came with these views: {[it.ticket['views'] for it in late]}")
play([early, *late], 30)
need("all play, and are seen", all(it.view.status == PLAYING for it in late) and len(early.seen()) == 4)
blind = sum(not it.seen() for it in late)
verdict([f"after 30 s, {blind} of 4 players play and are seen, but see nobody, and have not asked for another token"] * bool(blind), "all see each other")
