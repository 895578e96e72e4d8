"""One server's clock is 300 ms ahead. Its players are kicked, and then given new tokens by another.

With --control, all clocks agree.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_embedded()
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    clock = [f"LD_PRELOAD={library}", f"FAKETIME=+{0 if is_control else 0.3}", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"]
    cluster.start(1), cluster.start(2), cluster.start(3, ["env", *clock])
    cluster.settle()
    sessions, refused = cluster.owned_by(3, 6), 0
    if not sessions:
        raise Unsure("server 3 leads nothing")
    for session in sessions:
        old = cluster.join(session)
        reach("the player has a state", 5, lambda old=old: old.look().has_state)
        cluster.ask(f"/v1/players/{session}/kick", method="POST", via=1)
        new = cluster.join(token=cluster.token(session, via=1))
        within(3, lambda new=new: new.look().has_state)
        view = new.look()
        say(f"player {session}: has_state {view.has_state}, status {view.status}, reason {view.reason}, needs_token {view.needs_token}")
        refused += not view.has_state and view.reason == SUPERSEDED
        old.leave(), new.leave()
    if refused:
        raise Bug(f"{refused} of {len(sessions)} tokens that were issued after the kick's answer were refused for good")
    return "every token from after the answer was good"


main(check)
