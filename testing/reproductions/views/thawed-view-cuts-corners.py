"""One of two view servers is frozen for 1.5 s. The watcher turns to the other, and draws a player who runs in circles.

Each drawing is rewound a second later, as a shot would be. A refusal is right. With --control nothing is frozen.
"""
import signal

from kit import *

PAUSE = float(os.environ.get("PAUSE", 1.5))


def check(cl, control):
    build = cl.build("v1")
    cl.open(build, servers=3, views=2)
    crowd = Crowd(cl, build)
    runs = course(110_000, 100_000, radius=4_000, period=400)  # About 6 m/s.
    crowd.join(2, runs)
    watcher = crowd.join(1, course(100_000, 100_000), watches=True)
    reach("the runner is in view", 10, lambda: watcher.in_view == 1)
    home = cl.home_of(100_000, 100_000)
    other, wrong, counts = 103 - home, [], Counter()
    for _ in range(4):
        time.sleep(4)
        if not control:
            cl.views[home].send_signal(signal.SIGSTOP)
        began, drawings = time.monotonic(), []
        while time.monotonic() < began + PAUSE:
            time.sleep(0.02)
            it = crowd.drawn(1).get(2)
            # Only what is drawn from the other's views, and on the true path, counts.
            if it and (control or watcher.view_from == other) and math.dist(it.at, crowd.place(2, runs, round(it.time))) < 100:
                drawings.append((2, it))
        if not control:
            cl.views[home].send_signal(signal.SIGCONT)
        time.sleep(0.5)
        for (_, it), (status, answer, found) in zip(drawings, cl.rewind(other, drawings)):
            counts[status] += 1
            off = math.dist(found["position_mm"], it.at) if found else math.inf
            if status == 200 and off > 100:
                wrong.append((off, it, answer))
    if sum(counts.values()) < 20:
        raise NotReached(f"too few drawings: {counts}")
    seen = f"{len(wrong)} of {sum(counts.values())} drawings got 200 and a place over 10 cm away; statuses {dict(counts)}"
    if wrong:
        off, it, answer = max(wrong, key=lambda it: it[0])
        say(f"drawn at {[round(x) for x in it.at]} at {it.time:.1f}; the answer: {answer}")
        raise Bug(f"{seen}; the worst was {off:.0f} mm")
    say(seen)


main(check)
