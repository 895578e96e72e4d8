"""Among 900 players, one far away joins the watcher's party, on a view server that has not yet met a priority.

The manual says that 10,000 a second are asked, which makes 0.1 s. With --control a near player is in the party already.
"""
from kit import *

PLAYERS = 900


def check(cl, control):
    build = cl.build("v1")
    cl.open(build, servers=3, views=1)
    crowd, waits = Crowd(cl, build), []
    where = lambda it, **how: course(100_000 + it % 30 * 3_000 + it, 100_000 + it // 30 * 3_000, **how)
    for it in range(PLAYERS):
        crowd.join(100 + it, where(it, party=int(control and it == 0)))
    watcher = crowd.join(1, course(99_000, 99_000, party=1), watches=True)
    crowd.until_playing()
    for trial in range(8):
        cl.views[51].kill(), cl.views[51].wait(), cl.start_view(51)
        time.sleep(3 + 0.17 * trial)
        reach("views come", 10, lambda: time.monotonic() - watcher.view_at / 1e9 < 0.2)
        who = PLAYERS - 1 - 37 * trial
        cl.steer(100 + who, where(who, party=1))
        began = time.monotonic()
        within(10, lambda who=who: 100 + who in crowd.drawn(1))
        waits.append(round(time.monotonic() - began, 2))
        cl.steer(100 + who, where(who))
    seen = f"a new member of the party came into view after {sorted(waits)} s"
    if sum(it > 0.5 for it in waits) >= 2:
        raise Bug(seen)
    say(seen)


main(check)
