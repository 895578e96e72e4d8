# Checking every state

A sample of sessions would miss the one that a failover wronged, and a record of everything is 2.4 KB of hex a state. So the
checker runs inside the load generator, on every reply, and the record is optional. Offline, the record feeds the same code.

## Replay, not hashes

A delta is only a state once it has a base, so the checker keeps the newest state and steps it with the inputs that the harness sent.
It never takes the client's copy. One replay covers four promises: a state that equals it extends the last (S1), used one payload a tick (S2),
is the rules' step (S5), and used only what was sent (S6). A mismatch is certain; *which* promise to name is a diagnosis. An input that
nobody sent and a wrong step look the same, and both are reported as S5.

`cargo run --release -p surefoot-check --example check_cost SESSIONS`, with Skyreach, on one core of a 2.3 GHz Xeon, three runs each:

| Sessions | ns a state | Peak memory of the process |
| --- | --- | --- |
| 100 | 393, 406, 411 | 3 MB |
| 5,000 | 449, 453, 481 | 51 MB |

So five million states a second cost a little over two cores.

## Late replies

S4 is broken by a deposed owner, whose replies come late. Keeping states for that would cost 1,200 bytes a tick. We keep one state every
256 ticks and the inputs between, and replay when an old reply comes. The stretch around a change of owner is kept for longer, since
that is the only time of which a deposed owner can speak. Anything older is counted as *undecided*, never as checked.

## Rival payloads

A cheater sends two payloads for a tick, and the replies that would say which won are lost. Over a failover that is 2²⁰⁰ paths. But a server takes
runs of inputs from one packet, so we try the paths that switch least first, for 50,000 steps. The tests find one switch in 150 ticks. A random
choice at each of 100 ticks runs out, and is undecided; the game's limits still apply to it. The same search places the fillers before a
read-back, which has a count of them but no marks.

## Time

"No more than 2.5 s is banked" cannot be judged from arrival times: a link that stalls for 4 s delivers 400 ticks at once, quite legally.
The bound starts instead from when an applied input was *sent*, which no step can precede.

Our mistake: the first version counted the 250 ms head start from every login, and so accused each player who came back. The honest
runs in the tests caught it. They matter as much as the forged ones.
