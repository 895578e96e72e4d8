# `slow-leader-keeps-shards`

Mended. A server whose messages to the others took 2 s kept its shards, and its players paused.

## How it showed

A tester, a model, found it with real processes. What one server sent to its peers was delayed ever longer, up to 2 s, as by a queue that fills. The server was `ejected`, yet still led shards 17 s later.
Up to 26 of 120 players paused, for up to 7.8 s, in 4 runs of 4. A sudden delay was harmless, since it is taken for a death.

## Cause

Late echoes kept coming, so no follower took over, and the handover had to cross the slow link. It waits until the successor has caught up. But a leader at that level of overload skips one follower, which then needs a snapshot over the same link.
On a simulated clock, with 24 shards, one shard stayed and its players paused for 7.3 s. An earlier test with one shard had not shown the bug.

## Fix

[A link that lags](../decisions/lagging-links.md) is judged at its sound end. Followers take over from such a leader without its help, and nobody gives it a shard. Its peers tell it so, and it steps aside.

[One ranking](../decisions/one-ranking.md), and the mend of `far-follower-never-joins`, had not helped: the server still kept 9 shards.

## Elsewhere

- A leader whose only voter lagged paused its players for 3.2 s. It now replaces that voter, as it would one that is down.
- A candidate no longer waits to seed an old leader that lags.
- A drain, and every other cause of stepping aside, still hand over by an offer. If the link lags too, the followers take over as here.

## Tests

`a_server_behind_a_growing_queue_loses_its_shards_and_gets_none_back` and `no_shard_moves_while_every_link_is_as_slow_or_one_alone_is`, in `crates/node/tests/behaviour/slow_links.rs`.

## Cost

Two flags in each datagram between servers. To keep its size, the time for which an echo was held is told in units of 64 µs, and not 16.
