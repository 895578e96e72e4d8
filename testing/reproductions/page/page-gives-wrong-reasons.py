"""With two servers, Kill says that the cluster is repairing itself, though nothing has failed. Without WebGL, the reason for the failed start vanishes.

The control has four servers, and WebGL.
"""

from kit import *
from tabs import Tab, demo

NO_WEBGL = "HTMLCanvasElement.prototype.getContext = () => null"


def check(binaries, control):
    up, wrong = demo(binaries, "--servers", 4 if control else 2), []
    tab = Tab(up.ready() if control else up).playing()
    tab.do("keyboard.press", "Digit4")
    if within(18, lambda: "repairing itself" in tab.toast()):
        wrong.append("nothing has failed, and Kill says that the cluster is still repairing itself")
    tab.do("close")

    tab = Tab(up, first="" if control else NO_WEBGL)
    reach("the page has started or failed", 60, lambda: tab.do("textContent", "#status") != "loading")
    if tab.do("textContent", "#status") == "failed" and within(12, lambda: "WebGL" not in tab.do("innerText", "body")):
        wrong.append("the page has failed, and no longer says why")
    if wrong:
        raise Bug("; ".join(wrong))


main(check)
