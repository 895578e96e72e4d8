"""A server is frozen for 2.5 s, several times, while sources of figures and a login service keep asking it.

Every clock is right. So after each thaw, a list that is dated now must be taken (F4), and a token
that is issued after a kick's answer must be good (A10). With --control nothing is frozen.
"""

from kit import *


def stream(cluster, name):
    while True:
        try:
            cluster.call("POST", "/v1/figures", {"source": name, "world_time": int(world_now()), "figures": []}, via=4, keep=True)
        except NoAnswer:
            pass
        time.sleep(0.1)


def check(binaries, directory, has_trigger):
    cluster = Cluster(binaries, directory, servers=4)
    cluster.start_all()
    crowd, wrong = Crowd(cluster, range(1, 9)), []
    for source in range(4):
        in_thread(stream, cluster, f"zone-{source}")
    for nth in range(30):
        session = 100 + nth
        if has_trigger:
            cluster.freeze(4)
        time.sleep(1.4)
        cluster.ask(f"/v1/players/{session}/kick", method="POST", via=1)
        cluster.thaw(4)
        time.sleep(0.2)
        listed = {"source": "probe", "world_time": int(world_now()), "figures": []}
        status, answer = cluster.call("POST", "/v1/figures", listed, via=4)
        was_quick = world_now() - listed["world_time"] < 50
        crowd.join(session, cluster.ask("/v1/tokens", {"session": str(session), "valid_s": 60}, via=4))
        within(3, lambda session=session: session in crowd.views and (crowd.views[session].has_state or crowd.views[session].needs_token))
        view = crowd.views[session]
        say(f"round {nth}: the list got {status} {answer}; the login has status {view.status}, reason {view.reason}")
        if status == 400 and was_quick or view.needs_token:
            wrong.append(f"list {status}, token {'refused' if view.needs_token else 'good'}")
        if len(wrong) == 2:
            break
        crowd.leave(session)
        time.sleep(1.5)
    if wrong:
        raise Bug(f"after {len(wrong)} of {nth + 1} thaws the server went by the date of its freeze: {wrong}")
    return "every list was taken, and every token was good"


main(check)
