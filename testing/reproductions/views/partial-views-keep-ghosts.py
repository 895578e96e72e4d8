"""A watcher with few views a second is teleported into a busy crowd on another view server. Five players stay behind.

They are 2 km away, and should be gone after three views. With --control the crowd stands still.
"""
import random

from kit import *

RATE = int(os.environ.get("RATE", 1))


def check(cl, control):
    build = cl.build("v1")
    cl.open(build, servers=3, views=2)
    crowd, left = Crowd(cl, build), range(10, 15)
    town = next(x for x in range(2_420_000, 44_000_000, 440_000) if cl.home_of(x, 200_000) != cl.home_of(200_000, 200_000))
    for it in left:
        crowd.join(it, course(200_000 + 1_000 * it, 200_000))
    random.seed(1)
    for it in range(int(os.environ.get("CROWD", 200))):
        spot, runs = lambda: random.randint(-25_000, 25_000), {} if control else {"radius": 10_000, "period": random.randint(1_000, 1_400)}
        crowd.join(7_656_119_800_000_000 + it, course(town + spot(), 200_000 + spot(), is_dressed=int(os.environ.get("DRESSED", 1)), **runs))
    watcher = crowd.join(1, course(200_000, 200_000), watches=True)
    watcher.rate = RATE
    crowd.until_playing()
    reach("the five are in view", 10, lambda: watcher.in_view == 5)
    time.sleep(2)
    cl.steer(1, course(town, 200_000))
    reach("the crowd comes into view", 10, lambda: watcher.in_view > 5)
    began, views = time.monotonic(), watcher.views
    within(60, lambda: not set(left) & set(crowd.drawn(1)))
    took = time.monotonic() - began
    seen = f"at {RATE} views a second, those who were left 2 km behind were drawn for {took:.1f} s and {watcher.views - views} views more, among {watcher.in_view}"
    if took > 1 + 12 / RATE:
        raise Bug(seen)
    say(seen)


main(check)
