"""Schedules that attack the players' packets. `compact-*` have a game whose inputs and deltas fit the compact forms, and so no new era."""

from cluster import PLAYERS, Cluster, ip
from schedules import crash, excusing, hiccup, one, pause, rolling, schedule, single
from words import recovers


@schedule(small=True, world=False, followers=2)
def compact_single(c: Cluster) -> None:
    single(c)


@schedule(small=True, world=False, followers=2)
def compact_rolling(c: Cluster) -> None:
    rolling(c)


@schedule(followers=2)
def mangled(c: Cluster) -> None:
    """Datagrams are lost, altered, held up and replayed, both ways, and leaders fail meanwhile."""
    for percent in [2, 10, 25]:
        with excusing(c, "beyond", tail=5):
            c.tell("mangle", Number=percent)
            # This reaches the project's client too. It flips a bit of the third byte, which only the cipher can notice.
            flip = f"meta l4proto udp numgen random mod 100 < {percent} @th,80,8 set @th,80,8 ^ 1 udp checksum set 0"
            undo = [c.drop([f"ip {end} {ip(PLAYERS)} {flip}" for end in ["saddr", "daddr"]], f"a bit of {percent}%"),
                    c.cut([PLAYERS], [it for it in c.hosts if it != PLAYERS], only="udp", loss=percent)]
            for fault in crash, hiccup:
                pause(c, 3)
                mend = fault(c, one(c))
                pause(c, 0.3, 2)
                mend()
                recovers(c, "T3", 10)
            c.tell("mangle", Number=0)
            for it in undo:
                it()
        pause(c, 9)


@schedule(small=True, world=False, followers=2)
def compact_mangled(c: Cluster) -> None:
    mangled(c)
