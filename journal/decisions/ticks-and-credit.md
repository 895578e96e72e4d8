# Ticks and credit

**The problem.** A session steps when its input arrives. So a client that sends faster moves
faster, and one that sends nothing hangs in mid-air. Both must be stopped without hurting an honest
player on Wi-Fi, and the rule must hold across a failover, where the new owner has another clock.

**Chosen.** Each shard has a clock, in ticks, that its owner writes into the log. A session has
`paid_until`, and its credit is the difference. No credit, no step. More than 500 ms of it, and
the server spends the excess on marked fillers. Because the clock is logged, credit is a pure
function of the log, and is the same on every replica.

A follower remembers how the logged clock stood to its own, from the least delayed reading. That
estimate can only be behind, so a new owner grants the time of the outage (2.4 s at most) and not
a tick more.

**Considered, and not built.**

| Option | Why not |
| --- | --- |
| A fixed 10 ms server tick that takes whatever input has come | It adds 5 ms of waiting on average, and every late input becomes a correction |
| Wall-clock times in the log | A stepped clock on one server would mint or destroy credit |
| Fresh credit at each login or takeover | A cheat reconnects in a loop. This is one of the planted bugs |
| A queue on the server for inputs that have no credit yet | The client repeats them in 10 ms anyway, and a queue is state that a flood can fill |

**Small rules, each for a hole that we saw on paper.**

- After a rest, time started with the first input, or 2 s after the login ([trials.md](trials.md)). That was itself a hole: see [stopped-time.md](stopped-time.md).
- A goodbye ends the connection, but time passes for another second. Otherwise leaving and joining
  would be a way to hover.
- Fillers are held for a second after any outage of the cluster's own: a takeover, a frozen
  process, followers that do not ack. The silence was not the player's.
- The follower's estimate of the clock decays by 0.2% of its age. With a plain maximum, a follower
  whose crystal is 100 ppm fast would be 8.6 s ahead after a day, and grant it all at a takeover.
- The client must learn exactly which ticks were fillers, even if replies are lost. A session keeps
  at most eight unconfirmed marks. When they are used up it takes no input until the client
  confirms, so fillers only lengthen the last mark, and nothing is ever forgotten.

**Steering the client.** The first design had the client work out its lead from the reply's credit
and its own estimate of the round trip. That has a dead zone: if the path gets 400 ms slower, every
input arrives just after its filler, no input is applied, so the round trip is never measured
again. The server knows the answer exactly, so each reply now carries it: the credit that is spare
once the packet's newest input is stepped. Delay can only raise that figure, so the client takes
the lowest of 16, and leaves its clock alone within ±70 ms of the target. A slow server therefore
does not slow the client down, which keeps the lab's load open-loop.

**Eras.** After an accepted loss nobody knows which ticks were used, not even which sessions
existed. So the top 30 bits of a tick are an era, taken from the calendar, and every session of
the shard jumps to it. The jump itself is how the client is told.
