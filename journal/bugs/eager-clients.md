# `eager-clients`: clients that never slow down turn a shortage of network into a stop

Open. It costs service and unconfirmed inputs, also of the players whose clients do slow down. No run had a wrong state.

## How it showed

In the check of the promises, four real servers could receive 75% of their usual bytes, behind a queue. Players [paused for 12 to 21 s](shortage-without-queue.md#the-attack), and T6 allows 2 s. That game's large states were suspected.

## Cause

The check's own clients send every unconfirmed input in every tick. So a queue makes their packets larger, which makes the queue overflow. The log shares that link, commits stall, and the packets grow until they are full.
The project's client sends each input a few times, skips ticks when it is asked to, and spaces its packets when replies are late.

The size of a state plays no part. The node's test cluster shows it with states of 70 bytes.

| Where | Clients | What they sent, usually and in the shortage | Longest pause |
| --- | --- | --- | --- |
| Real servers, seed 14101, with 1.8 MB/s for all | The check's | 0.65 MB/s, and 1.0 to 2.6 | 14.4 s |
| The same, with 1.7 MB/s | The same, but they space their packets by half of the delay | 0.35 MB/s, and 0.17 to 0.31 | 0.9 s for the first 12 s, and 4.1 s for one player later, which was not traced |
| The test cluster, 60 players | They repeat everything | | 19.6 s of 20 |
| The same | The project's | | 0.13 s |

Each row is one run. The real ones had three cores each, on a busy machine.

## Attempt

In the test cluster, a leader kept its window however long the queue was, and then sent copies too, to win the log a larger share of the link. The pause was 19.3 s both times, and that was undone.

Those clients alone can send more than the link carries, and it drops their packets and the log alike before a server sees either. A server could only send players away, which T6 forbids too.

With [a log that does not yield](../decisions/log-priority.md), the pause was still 19.5 s. The test's link carries 3,743 bytes in a tick. With no queue at all, the clients send about 4,300, and the servers 700.
So no server could keep T6 there, even if it sent nothing. Within 3 s the clients send 30,000, and one datagram in nine gets through.
What is left to try is a queue that serves the peers' ports first, which is the network's to give.

[A budget of bytes for each link](../decisions/link-budget.md) did not help either.

[Slowed time](../decisions/slowed-time.md) helps such clients if they at least make their inputs at the rate. With the first controller for it, the test's pause fell to 3.2 s.

With [the hush](../decisions/hush.md), which these clients ignore, the pause was 5.3 s with one build and 19.6 s with the next.

## Test

The node's `overload::clients_that_never_slow_down_do_not_pause_for_long_behind_a_narrow_link` is expected to fail. It first shows that the project's client plays on.
