"""A loss of facts is accepted in a world of 410,000 facts. With --control it has 4,096.

Right: the acceptance gets 200, and facts are then served.

It shows only in some runs.
"""

import time

from kit import LEDGER, STORE, Cluster, fact, main, need, within


def check(c: Cluster, is_control: bool) -> tuple[bool, str]:
    c.put_many_facts(1 if is_control else 100)
    c.copy_stopped_store()
    c.must(1, "POST", "/v1/facts", {"put": {"gate": fact(1, 2)}}, 90)
    start = c.stop(*c.ids)
    c.kill(STORE, disk="old")()
    start()
    need("a protected cluster", within(40, c.is_settled))
    began = time.monotonic()
    answer = c.call(1, "POST", "/v1/facts", {"accept_loss": True}, 20)
    c.must(1, "GET", "/v1/facts/f0000001", seconds=150)
    return answer[0] == 200, f"the acceptance got {answer}, and facts were served after {time.monotonic() - began:.1f} s"


main(check, game=f"-DFACT_SLOTS=2 {LEDGER}", settings={"cluster.shards": 16})
