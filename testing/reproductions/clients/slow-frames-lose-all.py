"""A game with inputs of 100 bytes runs at 8 frames a second, on a clean link with a round trip of 150 or 250 ms.
Right (T2): no input is dropped, since no frame takes half a second.

The control runs at 60 frames a second."""
import itertools

from kit import *

begin()
build_game(input_bytes=int(os.environ.get("INPUT_BYTES", 100)))
cluster = Cluster("surefoot-host")
frame_s = 1 / (60 if CONTROL else float(os.environ.get("FRAMES_PER_S", 8)))
players = [Player(cluster.token(n), round_trip) for n, round_trip in enumerate([0.15, 0.25], 1)]
began, frames, slowest, history = time.monotonic(), 0, 0, []
while len(history) < 9:
    if (late := time.monotonic() - began - frames * frame_s) >= 0:
        frames, slowest = frames + 1, max(slowest, late)
        for it in players:
            it.frame()
    if time.monotonic() - began >= 5 * len(history):
        history.append([it.state() for it in players])
    for it in players:
        it.carry()
    time.sleep(0.001)
need("frames that were on time, and states", slowest < 0.15 and all(it.view.has_state for it in players))
wrong = []
for it, states in zip(players, zip(*history)):
    spans = [(new[1] - old[1], new[0] - old[0]) for old, new in itertools.pairwise(states)]
    say(f"round trip {it.round_trip * 1000:.0f} ms, status {it.view.status}; fillers and steps in each 5 s: {spans}")
    if states[-1][1] > states[1][1]:
        wrong.append(f"at {it.round_trip * 1000:.0f} ms, {states[-1][1]} inputs were dropped, and {spans[-1][0]} of the last {spans[-1][1]}")
verdict(wrong, "no input was dropped")
