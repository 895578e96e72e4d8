"""Four players dodge half a metre left and right, twice a second, on the border of two view servers' tiles. Their links
are clean, with a round trip of 150 ms. Right (V4): each gets about ten views a second, and nobody vanishes.

In the control they dodge a metre away from the border. ROUND_TRIP (s) and HALF (ticks on each side) change the case."""
import itertools

from views import *

begin()
HALF, ROUND_TRIP = int(os.environ.get("HALF", 25)), float(os.environ.get("ROUND_TRIP", 0.15))
dodge = f"{1000 * CONTROL} + __builtin_abs((int)(((const State *)state)->x % {2 * HALF}) - {HALF}) * 1000 / {HALF} - 500"
build_game(source=GAME.replace("((const State *)state)->x % 100000", dodge))
cluster = Cluster("surefoot-host")
secret = tomllib.loads(kit.SECRETS.read_text())["views"][0]


def has(n, x):
    link = http.client.HTTPConnection("127.0.0.1", 7750 + n)
    link.request("GET", f"/v1/near?at_mm={x},0,0", headers={"Authorization": f"Bearer {secret}"})
    return link.getresponse().status == 200


for n in range(8):
    start_view(cluster, n), time.sleep(1)
    if has(n, -500) != has(n, 500):
        break
players = [Viewer(id) for id in range(1, 5)]
arrivals, vanished = {it: [] for it in players}, set()
for it in players:
    it.round_trip = ROUND_TRIP
    # Only a view with neighbours in it is so long.
    it.drops = lambda is_up, port, packet, it=it: not is_up and packet[0] == 13 and len(packet) > 90 and arrivals[it].append(time.monotonic())
play(players, 5)
began = time.monotonic()
play(players, 20, lambda: vanished.update(it.id for it in players if len(it.seen()) < 3))
need("all play", all(it.view.status == PLAYING for it in players))
times = [[began, *(at for at in it if at > began), time.monotonic()] for it in arrivals.values()]
rate, pause = sum(len(it) - 2 for it in times) / 80, max(b - a for it in times for a, b in itertools.pairwise(it))
seen = f"with {n + 1} view servers: {rate:.1f} views a second, a longest pause of {pause:.1f} s, and {len(vanished)} of 4 players saw their neighbours vanish"
verdict([seen] * bool(rate < 7 or vanished), seen)
