"""The demo's page, as `cargo xtask play` serves it, in tabs of a real Chromium."""

import functools
import json
import re
import subprocess
from pathlib import Path

from kit import NotReached, Up, checkout, reach

DRIVER = Path(__file__).absolute().with_name("driver.mjs")


def demo(binaries, *flags):
    up = Up(binaries / "surefoot", "--page", checkout() / "web", *flags)
    up.url = reach("the page is served", 60, lambda: re.search(r"http://[^/\s]+/", up.said()))[0]
    return up


@functools.cache
def driver():
    return subprocess.Popen(["node", DRIVER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def evaluate(code):
    print(json.dumps(code), file=driver().stdin, flush=True)
    answer = json.loads(driver().stdout.readline())
    if "error" in answer:
        raise NotReached(answer["error"])
    return answer.get("value")


class Tab:
    def __init__(self, up, session=None, first=""):
        """`session` stands for the ID that the page draws, and the script `first` runs before the page's own."""
        self.number = evaluate("tabs.push(await browser.newPage({ viewport: { width: 800, height: 500 } })) - 1")
        self.do("addInitScript", f"sessionStorage.session = {session}; {first}" if session else first)
        self.do("goto", up.url)

    def do(self, method, *arguments):
        """Calls a method of Playwright's `Page`."""
        return evaluate(f"tabs[{self.number}].{method}(...{json.dumps(arguments)})")

    def latest(self):
        return self.do("evaluate", "import('./src/main.js').then((it) => it.client.latest)")

    def playing(self):
        reach("the page plays", 60, lambda: self.do("textContent", "#status") == "playing")
        return self

    def toast(self):
        """The message that is on show, if any."""
        return self.do("evaluate", "document.querySelector('#toast:not([hidden])')?.textContent ?? ''")
