"""Sixty players play on after their tokens have expired, and each game fetches a token when `needs_token` says so.
Again and again, 95% of what they send is lost for 3 s, and then their links are clean. About one such spell in a hundred meets the bug.
Right: afterwards, a client whose states are arriving says PLAYING. REFUSED means that no state has come since a refusal.

The control has tokens that do not expire."""
from kit import *

begin()
build_game()
cluster = Cluster("surefoot-host")
token = lambda session: cluster.token(session, valid_s=600 if CONTROL else 2)
players = [Player(token(n), round_trip=0.01) for n in range(1, 61)]


def renew():
    for session, it in enumerate(players, 1):
        if it.view.needs_token:
            it.set_token(token(session))
            it.view.needs_token = False


def play_with(loss, seconds):
    for it in players:
        it.drops = lambda is_up, port, packet: is_up and random.random() < loss
    play(players, seconds, renew)


def applied(player):
    steps, fillers, *_ = player.state()
    return steps - fillers


play_with(0, 4)
need("all have a state", all(it.view.has_state for it in players))
for spell in range(1, 29):
    play_with(0.95, 3)
    play_with(0, 2)
    if refused := {it: applied(it) for it in players if it.view.status == REFUSED}:
        play_with(0, 20)
        if stuck := [it for it in refused if it.view.status == REFUSED and applied(it) > refused[it] + 1900]:
            verdict([(f"after spell {spell}, {len(stuck)} of the clients still say REFUSED, with reason {stuck[0].view.reason}, "
                     "though 1,900 inputs of each were confirmed in the last 20 s")], "")
verdict([], "no client that plays says REFUSED")
