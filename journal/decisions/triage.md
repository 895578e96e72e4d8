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

That puts the best result at about 40 ms' worth once the work exceeds 17 ms, and beyond 20 ms of work the next inputs are late too. The aim is therefore only just within reach at half load.

It begins only if the socket went unread for over a tick, and the worker's level is 0. A standing queue is an overload, which [the controller](pressure.md) must see as it did. A burst that a link has held up is still served oldest first.

## What it gave

With the first version, on four shared cores, 2,000 bundled players kept a worker 21% busy, and one run made 40 ms' worth late for a least of 31. **It has not been timed at half load,** which needs six quiet cores.

## Wrong guesses

- **That grouping would halve the cost.** By a profile of the first 12 ms, the reply is a small part of a bundled input.
- **That a pass could serve 512 players.** Each has five inputs, so that took 1.7 ms, and a reply leaves at the end of the pass after its own. The first players' oldest inputs were late by just that. A pass now has about 1,024 packets.
- **That sorting every packet was cheap.** It took half a millisecond for 10,000. Packets are now linked by player as they are read, and only the players are sorted.
