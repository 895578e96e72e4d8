# Serving the queue after a stall

**After a stall a worker reads its whole queue, and serves it player by player,** with one reply for each. The code is `crates/server/src/worker/triage.rs`.

## The problem

A stall of 50 ms must make about 33 ms' worth of a server's inputs late. At half load it made 62 to 130. The queue was served oldest first, so fresh inputs waited behind those that were late anyway, until they were late too.
The aim was 1.3 times the least, plus 2 ms: about 43.

| Option | |
| --- | --- |
| Newest packet first, and drop those that it repeats | It saves opening them. But a packet need not repeat all that is unconfirmed, a forged one could displace real ones, and the gap in the numbers would pass for a lossy link |
| Answer every second input | A worker that is behind already does. It spares replies, and does not change who waits |
| **Each player's packets in a row, and one reply** | Chosen. To the node it is only a network that reorders between players, so no check changes |

## The order

A player's steps must all be made before its newest input can be answered. Those steps, and their codes, are most of an input's cost: a backlog takes about three quarters of the usual time. So at half load a stall of 50 ms leaves some 18 ms of work.

- After a short stall there is time for everybody, and players go by their oldest input.
- After a long one, to save an input that is nearly late would make the last players' newest late. So an input counts as lost if it is older than 17 ms, less however far the work exceeds a tick. The newest never does.

That puts the best result at about 40 ms' worth once the work exceeds 17 ms, and beyond 20 ms of work the next inputs are late too.

It begins only if the socket went unread for over a tick, and the worker's level is 0. A standing queue is an overload, which [the controller](pressure.md) must see as it did. A burst that a link has held up is still served oldest first.

## What it gave

**At a quarter of a core it meets the aim. At half load it has not been timed, and we expect it to miss.** We had six quiet cores at no time.

Three servers and one generator had four cores of a busy VM (family 26), with 6,500 bundled players. A server stopped for 50 ms twice a second. They took turns, since a single one that stalls now loses its players.

| Build | Workers busy | Late for each stall, in ms' worth | The least | The aim |
| --- | --- | --- | --- | --- |
| `5205a21d`, one run | 28% | 49 | 34 | 46 |
| This, two runs | 19 to 24% | 40, 41 | 31 | 43 |
| This, under a profiler | | 47 | 31 | 43 |

We had expected 34 at that load. In the profile, the peers' backlog took the first millisecond, reading the queue the second, and serving it until the eleventh. That is nearly what those inputs usually cost.
At half load it would be over 20 ms, which by the reasoning above makes 55 to 60 ms' worth late. What is left to try:

- **A margin.** Every player's oldest input that we try to save is answered after about 19 ms, so a little noise loses them all. 15.5 ms in place of 17 should give about 36.
- **Reserved memory.** Fresh pages took 4% of that profile, and seem to bring stops of the host.
- **Less work.** Opening, copying and coding the packets that a later one repeats is about a quarter of it.

## Wrong guesses

- **That grouping would halve the cost.** By a profile of the first 12 ms, the reply is a small part of a bundled input.
- **That a pass could serve 512 players.** Each has five inputs, so that took 1.7 ms, and a reply leaves at the end of the pass after its own. The first players' oldest inputs were late by just that. A pass now has about 1,024 packets.
- **That sorting every packet was cheap.** It took half a millisecond for 10,000. Packets are now linked by player as they are read, and only the players are sorted.
