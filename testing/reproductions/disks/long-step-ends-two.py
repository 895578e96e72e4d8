"""A player sends one input whose step takes 0.1 s, and then returns. etcd is slow for a moment, so the
report takes 0.1 s too. That may end one server, and no second. It is tried with up to 16 players in turn.

With --control, the steps take 0.25 s and etcd is not slow, so none returns before its server has ended.

It shows only in some runs.
"""

from kit import *


def check(binaries, directory, is_control):
    cluster, ms = Cluster(binaries, directory, servers=4, padding=130), 250 if is_control else 100
    cluster.start_all()
    others = Crowd(cluster, range(1, 21)).until_playing()
    for player in range(1000, 1016):
        culprit = Crowd(cluster, [player]).until_playing()
        time.sleep(1)
        culprit.once[player] = long_step(ms)
        if not is_control:
            cluster.etcd.send_signal(signal.SIGSTOP)
            time.sleep(0.16)
            cluster.etcd.send_signal(signal.SIGCONT)
        time.sleep(2)
        culprit.leave()
        ended = cluster.ended()
        say(f"one step of {ms} ms ended servers {ended}")
        if len(ended) > 1:
            still = 20 - len(others.moving(2))
            say(f"shards: {cluster.health()}; {still} of 20 other players stand still")
            for server in ended:
                cluster.start(server)
            held = within(20, lambda player=player: [it for it in cluster.ask("/v1/quarantine") if it["session"] == str(player)])
            say(f"quarantined for {held and (held[0]['cause'], held[0]['call'])}; a read gets {cluster.call('GET', f'/v1/players/{player}')[0]}")
            raise Bug(f"one input of one player ended {len(ended)} servers")
        for server in ended:
            cluster.start(server)
        reach("every server is up", 20, lambda: all(map(cluster.is_healthy, cluster.ids)))
        cluster.settle()
    return "no player ended more than one server"


main(check)
