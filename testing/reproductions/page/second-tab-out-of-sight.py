"""docs/browser.md says "Open a second tab to meet yourself", but two tabs can begin too far apart to see each other.

The page draws its ID by chance. Of sixty such IDs, the tabs get the two that begin farthest apart, or in the control the nearest.
"""

import itertools
import math

from kit import *
from tabs import Tab, demo

FIRST_ID = 2**32


def check(binaries, control):
    up, places = demo(binaries).ready(), {}
    for session in range(FIRST_ID, FIRST_ID + 60):
        # A command that does nothing has the player spawned, so that it can be read.
        up.ask(f"/v1/players/{session}/commands", {"key": "spawn", "command": {"impulse": {"x": 0, "y": 0, "z": 0}}})
        places[session] = up.ask(f"/v1/players/{session}")["view"]["position_m"]

    def apart(pair):
        return math.dist(*map(places.get, pair))

    pair = (min if control else max)(itertools.combinations(places, 2), key=apart)
    tabs = [Tab(up, session).playing() for session in pair]
    if not within(15, lambda: all(tab.do("textContent", "#near") == "1" for tab in tabs)):
        raise Bug(f"the tabs began {apart(pair):.0f} m apart, and do not see each other")


main(check)
