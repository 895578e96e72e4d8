# `one-player-halves-room`: one player had newcomers refused by a fleet with room

Mended, with [`one-player-ejects-servers`](one-player-ejects-servers.md), which has the cause, the tests and the cost.

A tester, a model, found it with four workers of 35 sessions each. One player's costly move kept two of them ejected, and about half of 40 newcomers were refused.
