# Rewind

## The problem

A neighbour is drawn 220 ms behind its latest view, and a shot then takes a round trip to reach the backend. Puck moves 25 m/s, so by then its target is 8 m or more from where it was drawn.
The only way to judge such a shot was a ring of positions in every state, and a read of the target for each shot. That cannot say who else was there, and makes every input pay.

[The manual](../../docs/build/rewind.md) says what was built.

## Who answers

| Option | Why not, or why |
| --- | --- |
| The leaders, from their logs | Players are sharded by ID, so every question would go to every shard |
| Any server, passing it to a view server | One secret and one client for the backend. But the JSON would be written beside the workers, and a server's death would hold up rewinds that it has no part in |
| A view server, with a 307 for another's tile, as `/v1/near` does | A batch spans tiles, so every client would have to split it |
| **Any view server, passing on what is another's** | Chosen. A client needs one address |

None of the losers was built.

## What is kept

The players of one read differ by up to 650 ms in world time, so the k-d tree of the latest frames cannot answer. A history keeps each read, and a question looks at the line that leads to each player from the read before.

A deployment that never asks should not pay, and the first shot after a quiet hour must still be judged. So a read is only copied as it comes. Joining two reads, and the tree of each four ticks of their lines, are left to the first question that reaches them. They never change afterwards, so a search holds no lock.
An index that is kept up to date would cost every deployment. One that catches up when asked would index all three seconds for a single shot.

The plan was to keep one second. A shot can be a second old when it is fired, and its event can then wait out a failover, so it keeps three.

## What "complete" means

A view may lack a shard's players for a moment, and nobody minds. A rewind that does so gives a miss for a hit. So each part of a frame now carries the world time of its read, and the history knows for each shard, and each division of the world, from when until when it was read.

Players who trail cannot be refused in the same way: among 10,000, somebody is always half a second behind. They stand where they were last saved, as in views, and are counted.

The first idea was to wait for a shard that is not read yet. One slow question would then hold up its whole batch, so it gets 503.

## Found on the way

- A neighbour who had just come into view, or had teleported, was drawn at one moment and named another, up to 220 ms earlier. A shot at it would have missed. `Neighbour::tick` is now the moment of the position.
- The description of the query's parameters first said that they were in the path. A test now checks that for every route.
- Every request was first handed to a thread that may block. With 10,000 single requests a second, waking threads took more of the profile than searching did (22% against 13%). Small batches are now answered where they arrive, on threads that the feed does not share.
- **A wrong answer,** which the check of the promises found. A line of over 300 ticks was cut, as clients cut it. A player whose time leapt after an outage was then absent from an answer that claimed to be whole. The simulator's judge and a unit test had copied the same rule. The line now spans the leap, and both require that.

## Speed

[The report](../../reports/world.md#rewinds) has the trials. `history_cost 10000 60` times the history alone, here on a shared core.

| Change | Gain by itself |
| --- | --- |
| Only copying a round of 10,000 players | It takes 0.11 ms, or 0.2% of a core. A lone rewind then takes 5 to 6 ms |
| Each line's motion is in the tree, with leaves of 16, and not behind two pointers | A rewind from 25 to 34 µs down to 18; in a square of 10 m, from 97 to 123 down to 40 to 56 |
| `from_fn` for `array::map`, which the profile showed | None that could be seen |
| The lab asks from two threads, and not 32 blocking clients, which took 2.6 cores | p99 from 404 to 9 ms |
| The lab has a pool of 32 connections | The first questions index a whole second. Meanwhile it opened up to 512 connections, and each doubling of a table of file descriptors stalled for 20 to 40 ms. Late answers at the start fell from 1,757 to 542. The wait for a connection counts as latency |
| Three threads answer, and not two | Not separated from a quieter machine |
| For 100 ms after a question, each read is indexed as it comes, on a thread of its own | In batches of 50 on an idle machine, p99 from 19.3, 12.3 and 11.1 ms to 13.1, 11.3 and 12.5. That is within the spread. The threads that answer went from 66, 54 and 51% of a core to 59, 51 and 54 |

A single request costs about 100 µs, of which the search is a fifth. The rest is the kernel, HTTP and JSON, and its profile is flat.
A batch of 50 takes 5 to 6 ms at the median, of which the view server works for under 3.
The guess was that the tail of batches came from indexing each new read. On an idle machine they kept 20 ms without indexing ahead, so their misses came from other work on the same cores.

Views seemed to pause for up to 5.9 s. With three threads of watchers in the lab, and not one, the longest pause was 314 ms.

The simulator catches three planted bugs within seven seeds: unsaved states, a time that is a tick late, and answers for forgotten times.
