# `light-loss`: a server that loses some of its packets stays, and answers late

Mended. A server that lost 10 to 15% of its packets to and from its peers kept its shards, and its players were not on time again after 3 s, as T3 promises.

## How it showed

In the node's test cluster, with ten seeds of 23 s for each loss. A reply counts as late if it trails that of a clean cluster by over 20 ms, from 3 s after the loss began. T1 allows 1%.

| Loss | Runs in which it kept its shard | Late replies in those | Longest pause |
| --- | --- | --- | --- |
| 2% | 10 | 0.06% | 30 ms |
| 5% | 10 | 0.3% | 40 ms |
| 10% | 10 | 1.7% | 70 ms |
| 15% | 10 | 4.7% | 80 ms |
| 20, 25 and 29% | 0 | | 340 ms |

So T3's 2 s hold. That cluster has two players and passes of 10 ms, and real servers were not measured.

## Cause

A link counts as [lossy](lossy-server.md) once it has lost 30% of about 32 datagrams. A steady 20% soon reaches that by chance, and 15% does not. Each loss on the way to both followers costs a retransmission.

## Attempt

With `HEAVY_FROM` at 10% and `HEAVY_UNTIL` at 3%, the server gave its shard away in every run from 10% up, and in nine of ten at 5%.
But `a_lossy_server_is_out_within_three_seconds_and_stays_out_until_it_is_well` then failed. And 10% of 32 datagrams is a single burst, such as a full queue causes, so healthy servers might step aside under load. It was undone.

## Fix

A lossy link sends each datagram several times (`node/src/link/repetition.rs`). The receiver asks for 2, 4 or 8 copies once it has lost 5%, 20% or 40%, and takes the messages of the first that comes.
Each copy has its own place in the link's sequence, so the loss is still measured, and a very lossy server still steps aside.

Copies would feed congestion. So only a calm worker sends them, and no more than 256 KiB a second on one link. Beyond that, traffic is dense enough for the next datagram to show a gap at once. [Heavy noise](two-lossy-servers.md#with-many-players) has since been freed of that budget.

The simulator's new fault `lossy` found a second cause. On a link that reorders, a datagram waits up to 25 ms for a gap to fill, and that wait counted as a queue in the network.
So a lossy server took itself for overloaded: it slowed its players, refused logins, sent no copies and did not step aside. A round trip now ends when the datagram arrives.

## Tests

The node's `lossy_links::the_players_of_a_server_that_loses_some_of_its_packets_are_on_time_after_three_seconds` and `a_wait_for_a_gap_to_fill_is_not_taken_for_a_queue`, the tests in `repetition.rs`, and the simulator's `a_server_that_loses_any_share_of_its_packets_pauses_nobody_for_long`.

## Cost

Up to 256 KiB a second more on each lossy link. A datagram between servers has one more flag, and room for two more bytes of header: peer protocol 14.

## The attack

A reader who wrote none of it lost 10%, 40% and 70% on every link of the node's test cluster, and shuffled and replayed the rest. No pause reached 0.2 s, and the player's checker found nothing. With 80% lost on every link, copies cut the pauses from 20 s to under 0.2 s.

**Copies feed a shortage that has no queue,** since the worker then stays calm. Behind a policer, a leader offered its peers six times the bytes that it needed, against about twice without copies. That made [an older bug](shortage-without-queue.md) worse, and is mended with it.
