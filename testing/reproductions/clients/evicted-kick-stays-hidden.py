"""A player plays on after its token has expired. The studio bans it as the guide says: it issues no more tokens, and
kicks. Its link is down until the player has left the servers' memory. Right: its next Join is answered with the kick, and the client ends.

The control has a token that has not expired."""
from kit import *

KICKED = 9
begin()
build_game()
cluster = Cluster("surefoot-host")
player = Player(cluster.token(7, valid_s=600 if CONTROL else 3), round_trip=0.05)
play([player], 5)
need("it plays", player.view.status == PLAYING)
answers = []
player.drops = lambda is_up, port, packet: not is_up or bool(answers)
in_background(lambda: answers.append(cluster.ask("/v1/players/7/kick", method="POST")))
play([player], 12)
player.drops = lambda is_up, port, packet: False
play([player], 8, lambda: answers and player.view.status == ENDED)
need("a confirmed kick", answers and answers[0][0] in (200, 204))
view = player.view
verdict([f"20 s after the kick, the status is {view.status} and the reason {view.reason}, not ENDED and KICKED"]
        * ((view.status, view.reason) != (ENDED, KICKED)), "the client ended as kicked")
