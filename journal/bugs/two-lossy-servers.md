# `two-lossy-servers`: neither of two lossy servers of three steps aside

Mended. Their players paused for over 2 s, again and again. [Many players](#with-many-players) needed a second fix.

## How it showed

Two servers of three lose packets to and from their peers. All three stay fit, and the shard's placement is rewritten again and again. With one such server, the pauses end.
These are the longest pauses in the node's test cluster, in the 20 s from 3 s after the loss began, with ten seeds each. Play resumed within 0.4 s of its end, and the player's checker found nothing wrong.

| Loss | Longest pause of a run |
| --- | --- |
| 50% | 0.6 to 2.1 s |
| 60% | 2.2 to 5.2 s |
| 70% | 8.1 s to all of the 20 s, which five runs reached |

## Cause

Every link has a lossy end, so no server has a clean one, and this looks like loss that strikes all: see [`lossy-server`](lossy-server.md#the-attack).
To move the shards would not be enough, since the third server too can save only over a lossy link.

## Fix

Lossy links [send each datagram up to eight times](light-loss.md#fix), heartbeats and acks included. Nobody has to step aside for play to go on. That page has the cost.

## Tests

The node's `lossy_links::two_servers_of_three_that_lose_most_of_their_packets_pause_nobody_for_long`.

## With many players

After that fix, real servers did worse than the test cluster. In the schedule `two-lossy-servers` of the check of the promises, with seed 12102, all three links lost 70% for 22 s, with `saved = "disk"`, 48 shards and 160 players.
The longest pause of each second was about 1 s throughout. One was 2.44 s, which breaks T3, for a client that logs in afresh after 1 s. Nothing was lost, and seed 12101 held.

The node's test cluster showed it once it had enough players. These are the longest pauses of a run with the same loss and setting, and one shard.

| Players | Seeds | Longest pause of a run |
| --- | --- | --- |
| 2 | 60 | Up to 0.07 s |
| 60 | 3 | 0.1 s |
| 160 | 3 | 0.3 to 0.4 s |
| 250 | 10 | 0.7 to 4.1 s, and over 2 s in six |

The cause was `LOSSY_LINK_BYTES_PER_S`, the budget for copies. A larger one would only have moved the limit, and fed congestion.
Now that a link [can tell noise from a policer](shortage-without-queue.md#fix), one that loses over 20% to noise has no budget. It needs fresh evidence every half second, and a worker that is not calm still sends no copies.

The 250 players pause for at most 0.06 s: `lossy_links::many_players_do_not_pause_for_long_while_every_link_loses_most_of_its_packets`.
The schedule holds with seeds 12102 and 13000. With the first, the longest pause was 0.09 s, and the slowest login took 0.95 s.

The cost is up to eight times the bytes on such a link, and the time to seal them.

## The attack

With five servers and 80% to 100% lost on every link but the leader's, nobody paused. With that loss on every link, play resumed within a second of its end, and a crash 3 s later cost the usual 0.4 s.
But from 88% on, [all links were taken for cut](all-links-cut.md), which is partly mended.

A second attack gave two replicas of six servers a loss of 70%, in, out or both, with 24 seeds each. Nobody paused for over 0.4 s, though neither server stepped aside.
But copies without a budget [feed a limit that drops by chance](shortage-without-queue.md#the-attack), which is [partly mended](shortage-without-queue.md#a-limit-that-drops-by-chance).
