# The hush: keeping a full link from feeding itself

## The problem, and how we knew

[Slowed time](slowed-time.md) served nothing behind a queue at twelve times capacity, and a quarter of capacity while a crowd logged in.
We counted the bytes offered to each simulated link, by kind of packet, beside the controller's state. That showed seven loops.

| What the trace showed | Why | Now |
| --- | --- | --- |
| The level stayed at 0 for a second, and followers deposed their leaders | A queue counted only once 32 echoes were late, and a swamped link lets a few through | One echo that is 100 ms late is enough if next to nothing is served. Two late echoes in a row lengthen the failure detector's patience at once |
| Silent clients offered 15 times the link, where playing ones had offered 9 | Long Inputs, Probes and Joins | A stalled leader hushes them, even at the full rate. So does a candidate |
| The log offered 2 to 4 times the link | Its least window had 2 KiB for each timeout of 15 ms, whatever the rate | While clients are hushed, it is what the log grows by, and 256 bytes at least |
| Behind a policer, each byte of the log went several times | Small datagrams were held for longer than the timeout | The timeout allows for that. A flag tells the peer |
| Joins took half of the link, and logins' states the rest | Nothing paced either | A deferral names a wait, and each interval begins a limited number of logins |
| One worker had 5% of its time, and its peers 100% | Each goes by its quickest link, while their logs filled its own | Peers that fill a slowed worker's link slow too. Shares also grow by a constant, so they even out |
| The share fell to 2% while the queue drained, and took 4 s to return | It was cut in every interval of a stall, when it was not what filled the link | It then falls by 1% an interval, once it is well under the last ceiling |

## What each step gained

The worst second, in capacities, for Skyreach with seed 0. The changes of one row were not measured apart.

| After | Queue, 6 times | Queue, 12 | Policer, 12 | Crowd, queue | Crowd, policer | Queue between servers |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.44 | 0.00 | | 0.24 | 0.39 | |
| Quick detection, the hush, gentler cuts, no credit in a stall | 0.98 | 0.02 | 0.65 | 0.64 | 0.21 | 0.38 |
| The log yields, and logins are paced | 1.25 | 0.06 | 0.58 | 3.19 | 2.84 | 0.38 |
| Patience, the candidate's hush, eight steps a packet, earlier stalls, peers slow too | | 0.53 | 0.46 | 3.29 | 3.20 | 1.26 |
| Timeouts allow for held datagrams, and a policer counts as choking | | 0.76 | 1.55 | | | |

[The report](../../reports/overload.md#since-clients-are-hushed) has the final figures.

## Fillers

Credit that nobody can spend overflows into fillers. So a shard that is stalled in slowed time runs at the least rate, and time slows as soon as one player in sixteen is 1.8 s behind.
The second took the heavy game at twice its capacity from 1,251 fillers to 6. With 1.7 s, and a stall of 1 s, pauses at a crash were hardly shorter.
We thought of stopping each player's time by itself. But a client can feign the loss that would earn it that, and so hang in the air.

Withheld inputs used to set the share, through what was served. A cut now goes by that only down to three quarters of the share, or 60% in severe congestion. In the law's unit test, four withholders in five leave the others over 80% of what fits.

## Wrong guesses

- **A crowd that grows slowly is the easy case.** It built a queue of 800 ms while 90% of inputs were served, and then everything stopped. A long queue that has stood for 1.5 s now halves the patience.
- **A worker that crowds a peer should begin gently, at 90%.** That pre-empted the proper first cut.
- **A policer's limit can simply be forgotten.** Its burst then let 1.9 times the players in, and the first were 93% on time. The limit now grows by 9% a second for 10 s. Six seeds had 99.2 to 100% with 6%, and four had 100% with 9%.
  That deleted the five minutes' memory, and the rule for a limit that is met twice. No other mechanism was deleted, and several were added.
- **The hush is harmless to a server that is slow alone.** Its handover took 2.02 s, against 1.90. A worker that has stepped aside now keeps the usual windows and timeouts, which gives 1.98 s.
- **One late echo is enough for everything.** In two seeds, it slowed time on a worker that was only cut off. Slowing now begins only after late echoes in two intervals. The figures above are from before that.
  We first blamed a cut link's stale word of loss, and mending that changed nothing.

## Shorter labels

A parcel's label has 2 bytes if its ID is under 2¹⁴ and its packet is within a byte of the last one's length. A relay draws such IDs for its first 8,192 players.
That saves at most 2 of about 68 bytes an input, and was not measured on traffic. So the aim of 0.65 of `5205a21d`'s bytes is still missed.
A label with no ID on the way up would save one more, but the worker would have to take a packet's origin on trust.

## What is left

**T8 does not hold, and is not promised.**

- A deep queue at 8 times and more is under 0.8 for 6 to 10 s. The log of the first 150 ms takes seconds to cross.
- A policer that passes keeps logins closed for longer than T8's 5 s. Only a try shows that it has gone, and each try behind a real one makes inputs late. One seed of four was still closed after 13 s.
- Clients that ignore the hush still stop everybody: the log now yields to them.
- The first players are not slowed less than the newest, which would protect them behind a policer with a large burst.
