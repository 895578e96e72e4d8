# The log does not yield on a full link

**This was built as `900f8e34`, and taken back.** With it, real servers of the game `heavy` broke T6 at 75% of their bandwidth in 4 runs of 6: pauses of up to 3.2 s, and up to 57,258 dropped inputs.
The two builds before it dropped none in 12 runs beside those, and paused for 1.4 s at most. The simulator had not shown that. Which of its six parts is to blame is not known. It may not be the whole cause. Without it, debug builds still failed in 10 of 13 runs with other clusters or a compiler beside them, and in 4 of 4 with the offer of `b2b47e49` switched off too. So did 3 of 5 of `821e7228`'s release build, and none of 4 of `ca90dad1`'s. Run `play_slows_down_and_goes_on_with_three_quarters_of_the_bandwidth` many times before you try it again.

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

## Cost

An ack has up to 32 pairs of lengths while there are gaps, and is otherwise as long as it was. Two more flags between servers often take one more byte in a datagram.
A follower that is far behind competes harder with the players' packets than it did.
A slowed client with large inputs needs 4 s to catch up by one.
A player whose inputs are over 2.3 s late in a shortage of network loses 1.65 s of them at once, where it might have lost only a few.
