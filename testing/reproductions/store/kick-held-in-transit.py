"""A kick is held up on its way to a server, and is repeated at another, as the guide says.

The player then gets a new token and plays, and the first copy arrives. With --control, it never does.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_embedded()
    cluster.start_all(3)
    old = cluster.join(7)
    reach("the player has a state", 10, lambda: old.look().has_state)
    link = http.client.HTTPConnection(ip(1), 7600, 5)
    link.putrequest("POST", "/v1/players/7/kick")
    link.putheader("Authorization", f"Bearer {cluster.key}")
    cluster.ask("/v1/players/7/kick", method="POST", via=2)
    new = cluster.join(token=cluster.token(7, via=2))
    reach("it plays with a token from after the answer", 10, lambda: new.look().has_state)
    if not is_control:
        link.endheaders()
    time.sleep(3)
    if new.look().reason == KICKED:
        raise Bug("a player who had logged in after the kick's answer was kicked again")
    return "the player plays on"


main(check)
