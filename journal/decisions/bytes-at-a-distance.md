# Bytes that do not grow with distance

## The problem

Our 28 bytes each way were at a round trip of zero. Every packet repeated all that was unconfirmed, so at 100 ms an input took 74 bytes up and 108 down.

## Replies

A reply now tells the steps since the reply before it, with 32 bits of digest. A client that lacks that reply takes the state from its own prediction, and checks the digest.
The leader keeps that digest anyway, for [checked replays](checked-replays.md), so the 64-bit one of `node.replies = "digest"` went, and that mode became a reply with no news.

We had hoped to delete the forms that repeat everything. They stay for the time after a filler or a command, which no client can predict. Otherwise one lost reply would cost a whole state just when the link is poor.
A reply that needs no earlier one has no digest, so at a round trip under a tick a fork still shows only in the lab.

## Inputs

| Copies of an input | Bytes up at 100 ms | Verdict |
| --- | --- | --- |
| All that are unconfirmed | 74 | The old design |
| As many as the longest recent silence calls for | 52 to 61, by arithmetic | Not built. Losses on the way down and jitter both lengthen a silence, so it overshoots |
| Four, and all for 20 s after three packets in a row went unanswered | 60 | Our first build took a client's own leap at its login for a burst |
| **The same, but for leaps** | 43 | |

A link that loses bursts still paid for its first one. With 5% loss in bursts of three, 0.6% of the inputs of a 10 s trial were late, and the test `home_networks_lose_almost_no_input` failed 4 times in 11.
So a new connection repeats everything for 5 s. Then 0.1% were late, and the test passed 12 times of 12, though narrowly: it allows 55 lost inputs, and up to 52 were. The cause was logins whose first packets are lost, and [the owner now tells of bursts](poor-links.md).
The figures below are from before that. It should add about 4 bytes up to a run of 40 s, and nothing to a long session.

An owner steps nothing beyond an input that it lacks. Its reply already showed that, by a spare that is less than the credit, and the client then sends everything again. A short header has one more byte, for the count of inputs left out.

## Old against new

Each run had 1,025 direct sessions on four servers, and a VM to itself. The seeds were 100 to 102.

| Scenario | Build | Bytes up | Bytes down | Inputs applied, % | Corrections | States that only a digest confirmed |
| --- | --- | --- | --- | --- | --- | --- |
| `far` | `34221ac` | 74 | 108 | 100 | 1, 0, 6 | |
| `far` | `501be6f` | 43 | 33 | 100 | 0, 0, 0 | 1.0%, as many as were lost |
| `lossy` | `34221ac` | 76 | 105 | 99.989, 99.989, 99.989 | 68, 66, 66 | |
| `lossy` | `5afd485` | 77 | 31 | 99.992, 99.994, 99.985 | 31, 28, 45 | 10% |
| `home-networks` | `34221ac` | 42 | 53 | 98.83, 98.53, 98.59 | 1,820, 1,943, 1,881 | |
| `home-networks` | `5afd485` | 42 | 30 | 98.91, 98.63, 98.69 | 1,605, 1,589, 1,531 | 3.4% |

On a clean link no state was confirmed only by a digest. Links that lose bursts send as much as before, by design. We have not measured a game without `extrapolate`, nor the heavy game.

## A send rate

We first allowed 10 packets a second. An independent test found that such a client could fall behind for 8 s. Its clock is trimmed after 16 replies, which took too long, and the replies
that follow fillers kept the owner from answering it. The second is mended, and the least rate is now 25.

We also tried trimming after 50 ticks if 16 replies had not come. That was a mistake: a slowed client then took a queue for its own lateness, leapt, and had to wait when the queue drained.
About 1 in 200 seeds of the shortage story dropped inputs, so we took it back.
