"""An offline player has 2,100 pending commands at each of two orderly restarts, and plays for over a minute between.

Nothing is ever lost or restored. With --control, it has 2,000 each time.
"""

from kit import *


def check(cluster, is_control):
    cluster.start_embedded()
    cluster.start_all(3)
    confirmed = []

    def send(count):
        batch = [command(7, len(confirmed) + it + 1) for it in range(count)]
        for it, answer in zip(batch, cluster.ask("/v1/commands", batch, timeout=40)):
            confirmed.append({"session": "7", "key": it["key"], "receipt": answer["receipt"], "all_receipts": True})

    for seconds, more in [(62, 600), (1, 2600)]:
        send(2000 if is_control else 2100)
        if any(cluster.stop_all()):
            raise Unsure("the stop was not in order")
        cluster.start_all(3)
        client = cluster.join(7)
        first = reach("the player has a state", 10, lambda client=client: client.look().tick)
        reach("it has played", seconds + 20, lambda client=client, first=first, seconds=seconds: client.look().tick > first + 100 * seconds)
        send(more)
        reach("its state has every command", 10, lambda client=client: client.look().state.commands == len(confirmed))
        client.leave()
        reach("it is offline", 15, lambda: not cluster.ask("/v1/players/7")["online"])
    outcomes = Counter(it for at in range(0, len(confirmed), 4096) for it in cluster.ask("/v1/command-outcomes", confirmed[at : at + 4096]))
    if set(outcomes) != {"applied"}:
        raise Bug(f"all {len(confirmed)} commands are in the state, but their outcomes are {dict(outcomes)}")
    return f"all {len(confirmed)} commands are reported as applied"


main(check)
