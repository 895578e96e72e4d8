# The log does not yield on a full link

**This was built as `900f8e34`, taken back, and brought back without its third part.** The figures are the first build's, but for [the second try](#the-second-try).

## The problem

A server's link carries its players' inputs and the log. When it was full, the log backed off as TCP does, and clients, which then heard nothing, sent more.
Five bugs had that loop in them: [`collapse-outlives-cause`](../bugs/collapse-outlives-cause.md), [`crash-in-a-shortage`](../bugs/crash-in-a-shortage.md), [`all-links-cut`](../bugs/all-links-cut.md), [`lossy-and-short`](../bugs/lossy-and-short.md) and [`eager-clients`](../bugs/eager-clients.md).

We counted the simulator's bytes by kind, in each half second, for the game `heavy` on links that were back at 80%. The links were full, and only a quarter to a half of the inputs were applied. The bytes went to four things.

- **Log that had arrived already.** An ack said only that there was a gap, so the leader went back to it with a quarter of its window. Each gap cost a round trip, of 600 ms by then, and new entries waited behind it.
- **Inputs that came just too late.** Every client was 2.3 s behind, which is all the grace there is. Fillers took each tick just before its input came, and a filler among noisy inputs takes as much log as they do.
- **Backlogs.** A slowed client sent its backlog at 2.25 times the usual rate, and a quarter of it twice. That overran the link, and each loss made it begin again.
- **The second follower.** No follower was skipped for 5 s after any had been suspected, and a late commit brought a skipped one back at once.

## The decision

Whatever crosses a full link must be of use, and the log goes first. A server cannot reorder somebody else's queue, so it gives the log priority by not backing off.

1. Acks list their gaps, and only those are sent again (`node/src/replica/flight.rs`). That is what makes the rest safe: however much is lost, what arrives is new.
2. Losses never cut the window below what the log grows by in a timeout. The brake is the leader, which takes no inputs while its commits are late.
3. While the network is short, a session that has run out of grace loses all of its backlog but half a second.
4. A slowed client sends its backlog once, at 1.25 times the usual rate, unless its link is known to lose bursts.
5. A follower is skipped as long as the other gets on, however late.
6. Only full links stop [copies](../bugs/light-loss.md#fix). A shortage of CPU does not.

| Case | Before | After |
| --- | --- | --- |
| `heavy`, 2 to 40% of the links and then 80% or 110%: seeds of 12 that failed | 7 | 0 |
| `heavy` behind policers with a crash: longest pause | 5.7 s | 2.3 s |
| 88% lost on every link, 120 players, and too little CPU: longest pause of 12 seeds | All 15 s | 0.4 s |
| 95% lost on every link, two players: of 16 seeds | 8.3 s | 1.1 s |

The second row's figure for before is from [an earlier sweep](link-budget.md), of 48 seeds. The last row owes its gain to 32 copies.

## Each part by itself

| Left out | Effect |
| --- | --- |
| 2 | With 88% loss and 120 players, pauses of up to 8.8 s where they had been up to 2.8 s. That was before part 6 had its final form |
| 4 | Behind policers with a crash, 9 seeds of 24 dropped inputs, against 7 |
| 6 | The third row is as it was before |

Parts 1, 3 and 5 were not measured apart.

## What lost

| Tried | Result |
| --- | --- |
| Any worker that is not calm sends copies once the loss looks like noise | A limit that drops by chance looks like that too. One run of 12 paused for 18 s |
| Any verdict of a policer is handed to a worker's other links, also one that is only being tested | It all but cured [a limit by chance on what servers receive](../bugs/shortage-without-queue.md#a-limit-that-drops-by-chance): 1.4 s at most in 36 runs. But a wrong guess behind noise of 88% then spread, and 3 runs of 100 paused for over 2 s |
| The same after a second | No gain for that limit |
| Timeouts do not back off on a lossy link | No gain |
| A slowed client sends its backlog in packets of 600 bytes, since a policer drops large ones first | 7 seeds of 32 dropped inputs, against 6 |
| Followers are skipped during repairs too | No gain |

## The second try

With `900f8e34`, real servers of the game `heavy` broke T6 at 75% of their bandwidth in 4 runs of 6, which the simulator had not shown. That was [an older weakness](../bugs/queue-multiplies-inputs.md).
Once it was mended, we put each part behind a switch, and ran that trial again: nine clusters at once on seven cores, of which the host stole up to a quarter.

| Build | Runs | Longest pause of each, in s | Runs that dropped inputs |
| --- | --- | --- | --- |
| That mend alone | 6 | 0.2 to 1.0 | 0 |
| With parts 1, 4 and 6, and the new rules for skipping | 6 | 0.3 to 1.8 | 1 |
| And clients that stay frugal for 5 s | 6 | 0.2 to 0.8 | 0 |
| And parts 2, 3 and 5 | 9 | 0.2 to 0.8 | 0 |

So few runs separate little. In a noisier minute, the mend alone had dropped inputs in 2 runs of 4. On cores so starved that the usual reply took 80 ms, every build dropped inputs in every run.

| The simulator, for `heavy` | The mend and part 1 | The second row | With all but part 3 | With all |
| --- | --- | --- | --- | --- |
| Links with little to spare: seeds of 14 that failed | 6 | 2 | 1 | 1 |
| A crash behind policers: seeds with a pause of over 2 s | 3 of 21 | 5 of 28 | 1 of 28 | 1 of 28 |

Part 3 gained nothing there, and costs inputs, so it stayed out. Over 96 seeds, the final build has such a pause in 11.
Three more changes showed no gain on real servers: a level that rises by four from a queue of 30 ms, skipping from level 3, and a backlog at 1.12 times the usual rate.

## Cost

An ack has up to 32 pairs of lengths while there are gaps, and is otherwise as long as it was. One more flag between servers may take one more byte in a datagram.
A follower that is far behind competes harder with the players' packets than it did.
A slowed client with large inputs needs 4 s to catch up by one.
