"""With `up` stopped, the speed hack says that "The server did not fall for it". The control leaves `up` running, so that it is true."""

from kit import *
from tabs import Tab, demo


def check(binaries, control):
    up = demo(binaries).ready()
    tab = Tab(up).playing()
    if not control:
        up.ctrl_c()
        reach("the client has noticed", 30, lambda: tab.latest()["status"] != "playing")
    tab.do("keyboard.press", "Digit3")
    claims = within(8, lambda: "did not fall for it" in tab.toast())
    say(tab.toast())
    if claims and up.has_ended():
        raise Bug("no server runs, and the page says that the server did not fall for the hack")


main(check)
