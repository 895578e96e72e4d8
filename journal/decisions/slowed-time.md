# Slowed time: what a worker does when answering fewer packets is not enough

## The problem

Slowing down ended at four inputs to a packet, and nothing shed load beyond that. With a quarter of their network, four servers applied 1.5% of the inputs of 3,000 players.
Worse, a player who had fallen behind cost far more than one who kept up: a reply had about 1,000 bytes, against 28. So after a dip of 5 s, links that had carried every input carried 17%, for as long as we watched.

Rationing the large replies did not help (16%). Logging players out made it worse (0.3%), since each came back with a login and a whole state.
