# Slowed time: what a worker does when answering fewer packets is not enough

## The problem

Slowing down ended at four inputs to a packet, and nothing shed load beyond that. With a quarter of their network, four servers applied 1.5% of the inputs of 3,000 players.
Worse, a player who had fallen behind cost far more than one who kept up: a reply had about 1,000 bytes, against 28. So after a dip of 5 s, links that had carried every input carried 17%, for as long as we watched.

Rationing the large replies did not help (16%). Logging players out made it worse (0.3%), since each came back with a login and a whole state.

## Falling behind is cheap

| Change | Was | Is |
| --- | --- | --- |
| Runs in the log | An entry for each filler | One entry for up to 255 fillers that have the same input. It holds that input, so a follower still needs no state |
| Fillers in a reply | Every change since the client's confirmed tick, in every reply until it confirmed the mark | The mark and a digest. The client replays the fillers |
| Whole states | One in answer to every packet, until one was confirmed | One. Later replies build on it. Where they cannot, an overloaded owner waits 100 to 400 ms before a repeat |

Four real servers had 3,000 players of Skyreach on links with 60% of their need, behind a queue of 100 ms. For 5 s the links had 15%. Everything shared four cores of a busy machine, and each row is one run of one build with switches.

| Switched on | Applied, 5 to 11 s after the dip | Bytes in a reply then | Seconds until 100% | Longest pause |
| --- | --- | --- | --- | --- |
| Nothing | 43% | 868 | Not within 14 | 20.2 s |
| Only runs in the log | 110% | 30 | 5 | 10.3 s |
| Only fillers in a reply | 108% | 55 | 6 | 13.1 s |
| Only whole states | 85% | 225 | Not within 14 | 14.9 s |
| All three | 102% | 29 | 3 | 7.1 s |
| All three, and slowed time | 100% | 29 | 4 | 3.0 s |

Over 100% is a backlog. We had expected the replies to matter most. The log mattered as much: it shares the link with the inputs, and once it commits again, the fillers end.

A follower could have made each filler's input itself, which would cover games whose filler changes at every step. That needs the state, and so another format of snapshots. No game that we have is of that kind.

A repeat of a whole state could go by a client's word of which State it missed, and not by a timer. But a client that predicts can nearly always do without the lost state, and the flag that asks for states already says when it cannot.
Nothing builds on an unconfirmed whole state after a login, or after a takeover in a game with surroundings. If that state were lost, neither the client nor a checker could make the later ones.

## Shedding: slow everybody, or park some in turns?

Both were built on one mechanism: the shard's clock, which grants the credit, runs at a rate that the leader sets.

- **Slowing** sets every shard's rate to the share that the worker can afford.
- **Parking** lets each shard play for that share of every 1.5 s, and all but stops it for the rest. It is the commit "Try parking a shard's players in turns", which the next reverts.

The simulator's story `overload` cut a resource of four servers with 400 players. Each cell has the inputs applied in capacities, as a mean and in the worst second, and the seconds to recover. Each is one seed.

| Game | Short of | Times capacity | Slowing | Parking |
| --- | --- | --- | --- | --- |
| Skyreach | CPU | 3 | 1.68, 1.61, 3 s | 1.42, 1.24, 3 s |
| | | 6 | 1.72, 1.71, 4 s | 1.37, 1.27, 6 s |
| | A queue | 6 | 2.38, 1.19, 4 s | 2.20, 2.07, 3 s |
| | A policer | 3 | 1.82, 1.27, 4 s | 1.60, 0.83, 5 s |
| | | 6 | 2.59, 1.22, 3 s | 2.75, 0.91, 3 s |
| Heavy | CPU | 3 | 1.47, 1.40, 3 s | 1.27, 1.16, 4 s |
| | | 6 | 1.51, 1.48, 4 s | 1.21, 1.12, 7 s |
| | A queue | 3 | 1.25, 1.18, 3 s | 1.16, 1.09, 3 s |
| | | 6 | 1.22, 1.13, 3 s | 1.07, 1.00, 5 s |
| | A policer | 3 | 1.25, 0.82, 4 s | 1.22, 0.99, 3 s |
| | | 6 | 1.11, 0.65, 4 s | 1.24, 0.75, 5 s |

Slowing had the higher mean in nine cells of eleven, and always recovered within 4 s. Parking must tell every player twice in each round, and its load comes in lumps of a shard. Slow motion also looks better than a stop of a second.
The comparison favours slowing in two ways: the controller had been tuned for it, and single players were not parked, which would be smoother but needs a log entry for each turn.

Parking has one real advantage. A slowed player falls behind the world's time with every step, and a step that sets that time is logged with its whole state. At first it was therefore set only once it trailed by a second, and the checker was made to allow that. That broke W1, and loosened its judge.
The judge is as it was again, and the time is set for every 35 ticks lost, which is what W1 leaves room for. A game with a world's clock thus logs up to three whole states a second for each slowed player, where it logged one. No other game pays.

## What slowing needed beyond a slower clock

Each of these was a wrong first guess, which a trace or a test showed.

| First guess | What happened | Now |
| --- | --- | --- |
| A packet has up to 6 new inputs, at most 320 ms apart | With a backlog, the load had a floor of 19%, whatever the rate | The limit is one and a half times the ticks of the gap |
| All clients keep the same gap | After a stall they all sent at once | Each gap varies by 15% |
| A stalled owner tells the rate in answer to packets | The full link dropped those packets, so most clients were never told. Probes and Joins filled it for 10 s | It tells them unasked, and that keeps them from searching |
| A new leader goes by its own share | It had had no players, so its share was 100%, and the link filled again | It inherits the rate from the log, and raises it by an eighth in each 100 ms |
| Fillers come at 230 unspent ticks, as in any overload | Players enter slowed time with nearly that many, and can spend them only slowly | None comes for 2 s after a stall, and then only near the full bank of 240 |
| A worker obeys its share, whoever sends | Players who were all silent had their time stopped, which broke S11 | A worker that has had no player's packet for a second does not slow |
| A silent session lasts 15 s in slowed time | Players who had gone prolonged the overload, which an older test forbids | 5 s, as ever |

## Fuzzing

The target `client` ran 2.7 million inputs, and `peers` and `recovery` 8,500 and 6,300. They found nothing in the new parsers.
One input did break the target's own assertion, in older code: after a malformed delta from a server that holds the key, a client forgets its state, and then takes a whole one of an earlier tick. The long run was made with that case excused.

## What is left

[The hush](hush.md) has since mended the first four, for the most part.

- **Only a leader can slow its clients.** If links lose about nine packets in ten at once, followers suspect their leaders, no takeover completes, and nobody tells the clients. In the simulator, a queue at 12 and 20 times capacity applied next to nothing until it ended.
  The replicas of a shard without a leader could tell them, and a slowed client's Joins would have to be rarer too.
- **Fillers can come before time is slowed,** if a shortage stops play for 2.3 s before the controller has acted.
- **Fillers can go on in a lasting shortage.** A tester, a model, left four real servers CPU for 60% of 60 players' inputs, for 16 s. In four runs, 1,178 to 3,020 steps were fillers, against 5,269 in one run of `5205a21d`. The rate swung between 45% and 100%.
  Probably the first seconds at the full rate fill each bank, and every swing back overflows it. That was not traced. Taking the banked credit back from all players when time is slowed might cure it.
- **Clients can deepen a real overload.** The controller steers by the inputs that are applied, so on a congested worker, withheld inputs lower the rate.
- **Only the simulator asks whether time was slowed with cause.** On real servers the lab holds a session to the rate that is named, and only T1 counts the inputs that were not made.
- **A client that ignores the rate** gets no more steps, but its packets still fill the link.
- **Neighbours in slowed time** are drawn with stops, since a watcher plays their ticks back at the full rate.
