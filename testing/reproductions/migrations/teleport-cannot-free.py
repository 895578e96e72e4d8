"""A patch shrinks the level, with --quarantine. The operator teleports the one player who is outside back in, and releases it.
With --control the player is inside."""
from kit import *


def check(cl, control):
    old, new = cl.build("v1", level=1000), cl.build("v2", level=100)
    cl.open(old, servers=3)
    cl.send(1, 1, 50 if control else 500)
    cl.visit(old, [1])
    cl.until_all_are_stored()
    cl.patch(new, "--quarantine")
    cl.until_protected()
    sent = cl.send(1, 2, -50 if control else -500)
    for _ in range(3):
        cl.cli("release", 1, must_succeed=False)
        crowd = Crowd(cl, new, [1])
        time.sleep(2)
        crowd.leave()
        say(f"{crowd.statuses()} {cl.outcomes([sent])} {cl.ask('/v1/quarantine')}")
        if cl.outcomes([sent]) == ["applied"]:
            return
    raise Bug("the teleport is never applied, and each login quarantines the player again")
main(check)
