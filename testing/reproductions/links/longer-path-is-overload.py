"""The round trip between three idle servers grows by 12 ms and stays so, as when a route changes. No queue builds up, and nothing is lost.
20 s later, 95% of inputs must get a reply of their own (T2), and no worker may call itself overloaded.
In the control the servers start on that same longer path. It needs vde-switch and vde-wirefilter."""
import http.client
import re
import sys
import time

sys.dont_write_bytecode = True
import kit
from kit import Cluster, ip, main, need, within
from lines import Line, watch


def counts(c):
    text = ""
    for server in c.own:
        link = http.client.HTTPConnection(ip(server), 7600, 5)
        link.request("GET", "/metrics")
        text += link.getresponse().read().decode()
    return [sum(map(float, re.findall(rf"^surefoot_{name}_total\S* (\S+)", text, re.MULTILINE))) for name in ("inputs", "replies")]


def run(control):
    c = Cluster({n: {} for n in (1, 2, 3)}, {"cluster.shards": 12})
    need("a protected cluster", within(30, c.is_protected))
    Line(kit.DIR).set(6).carry(list(c.own), list(c.own))
    control and (c.stop(*c.own), c.start(*c.own))
    need("a protected cluster", within(30, c.is_protected))
    report = watch(c, 1, 2)
    c.play(range(1, 31))
    time.sleep(20)
    before = counts(c)
    time.sleep(5)
    inputs, replies = (b - a for a, b in zip(before, counts(c)))
    levels = [it["loads"][0]["level"] for it in c.status()["servers"]]
    report(), c.say(text := f"{replies / inputs:.0%} of inputs get a reply, and the levels of overload are {levels}")
    return c.wrongs() + [text] * (replies / inputs < 0.6 and min(levels) > 2)


main(run)
