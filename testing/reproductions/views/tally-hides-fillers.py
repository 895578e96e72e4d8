"""A UdpPlayer hangs for 4 s, and so gets fillers. The cluster is restarted in order. The player then hangs for 2 s.
Right: `Tally::fillers`, the "steps that a server made up for this player", rises by over 100 again.

The control leaves out the restart."""
import studio
from kit import *

BIN, DIR = begin()
studio.build()
cluster = Cluster(DIR / "glider")
player = subprocess.Popen([DIR / "player"], env={"SUREFOOT_TOKEN": cluster.token(7)}, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
STARTED.append(player)


def hang(ms):
    print(ms, 3000, file=player.stdin, flush=True)
    fillers, tick = map(int, player.stdout.readline().split())
    say(f"after a hang of {ms} ms: fillers {fillers}, tick {tick}")
    return fillers, tick


hang(0), hang(4000)
if not CONTROL:
    for it in cluster.servers.values():
        it.terminate()
    [it.wait(40) for it in cluster.servers.values()]
    [cluster.start_server(n) for n in cluster.servers]
    need("a protected cluster", within(40, cluster.is_protected))
before, after = hang(0), hang(2000)
need("the player plays", 400 < after[1] - before[1] < 600)
verdict([f"a hang of 2 s added {after[0] - before[0]} fillers to the tally"] * (after[0] - before[0] < 100), "the tally rose")
