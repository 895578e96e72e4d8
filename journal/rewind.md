# Rewind

## The problem

A neighbour is drawn 220 ms behind its latest view, and a shot then takes a round trip to reach the backend. Puck moves 25 m/s, so by then its target is 8 m or more from where it was drawn.
The only way to judge such a shot was a ring of positions in every state, and a read of the target for each shot. That cannot say who else was there, and makes every input pay.

[The manual](../docs/rewind.md) says what was built.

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
