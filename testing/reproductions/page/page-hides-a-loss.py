"""The page stays open while its world is erased by `up --fresh`. Its client reports the loss, and the page does not tell the player.

The control starts the same world again.
"""

import re

from kit import *
from tabs import Tab, demo


def check(binaries, control):
    up = demo(binaries).ready()
    tab = Tab(up).playing()
    tab.do("keyboard.press", "KeyW", {"delay": 2000})
    up.ctrl_c()
    tick = tab.latest()["confirmed"]["tick"]
    demo(binaries, *[] if control else ["--fresh"]).ready()
    reach("the client has a new state", 120, lambda: tab.latest()["confirmed"]["tick"] != tick)
    if not within(2, lambda: tab.latest()["progress_losses"]):
        if control:
            return
        raise NotReached("the client reported no loss")
    if not within(5, lambda: re.search(r"lost|progress|went back|gone back", tab.do("innerText", "body"), re.IGNORECASE)):
        raise Bug(f"the client reports lost progress, and the page says {tab.toast() or 'nothing'}")


main(check)
