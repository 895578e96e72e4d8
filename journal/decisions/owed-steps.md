# Steps that are owed

**The problem.** A pass had four budgets in four units: datagrams, fillers for each shard, steps for each packet in slowed time, and calls of over 250 µs. None of them was time, for a step of 50 to 200 µs.
Heartbeats leave at the end of a pass, so [leavers](../bugs/leavers-prolong-overload.md), [hoarders](../bugs/hoarders-slow-time.md) and [a slow core](../bugs/slow-core-is-deposed.md) each made a live worker seem dead or overloaded.

**The rule.** A packet's first eight inputs are *due*, and the clock ends the intake of those after 4 ms. Every other step is *owed*: fillers, the rest of a backlog, and a goodbye's inputs. Those get 2 ms of each pass.
Sessions take turns in one queue for the whole worker, and the next pass follows at once, so owed work gets all the time that due work leaves.

| Choice | Why |
| --- | --- |
| A clock, and not the meter's mean step | The mean needs 8,000 steps to follow a change, and misses a core that is taken away. It only sizes the slices between two readings |
| A queue, and not "try again at the next sweep" | 2 ms in each tick would give fillers a fifth of the core at most, and the first shards would get all of it |
| The leader holds the inputs | A goodbye is never repeated, and a filler should not displace an input that has arrived |
| Leavers come last, but first in one pass of eight | Nobody waits for them, but they must reach the store in a lasting overload too |
| Leavers' time is no load | The controller would keep time slow for as long as the core was busy with them |
| Backlogs that take every allowance for 2.4 s count as a queue | A worker whose clients all have long frames would otherwise never see its shortage. A burst of whole banks ends sooner |

With a cheap game the 2 ms are seldom used up, and every step is made where it was before.

**What stays outside.** A call of over 250 µs still has [its own turns](../../crates/node/src/worker/turns.rs), since those also decide who is quarantined. A round of offers is taken whole.
