"""A player runs and turns at 50% loss, and the lag goes from 0 to 400 ms at once. docs/browser.md says that nothing is corrected.

The control leaves the lag at 0. It shows only in some runs.
"""

from kit import *
from tabs import Tab, demo


def check(binaries, control):
    tab = Tab(demo(binaries).ready()).playing()
    tab.do("fill", "#loss", "50")
    for key in ("KeyW", "ArrowRight"):
        tab.do("keyboard.down", key)
    for _ in range(8):
        tab.do("fill", "#lag", "0")
        time.sleep(4)
        before = tab.latest()
        tab.do("fill", "#lag", "0" if control else "400")
        time.sleep(3)
        after = tab.latest()
        metres, fillers = (after[it] - before[it] for it in ("corrected_m", "fillers"))
        say(f"corrected by {metres:.3f} m, with {fillers} fillers")
        if metres:
            raise Bug(f"lag and loss alone corrected the player by {metres:.3f} m")


main(check)
