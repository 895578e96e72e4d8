# Followers that leave inputs packed

**The problem.** The two followers took 9% of an input's time to decode it and put it in its session's buffer. The next logged state made nearly all of that needless.

| Option | |
| --- | --- |
| Read nothing. The leader logs a session's tick and credit before each entry that concerns it | Not built. It would save the tallies, 3 to 4% of a worker's time. But it adds bytes, a follower could not expand a carried packet's header, and a bad slot would be found only at a takeover |
| Keep the whole table five seconds behind the log | A follower needs the present connections, to carry packets |
| **Read only the slots, into a tally of 16 bytes for each session** | Built |

A logged state now carries the input from which the slot's next ones differ, and an eviction sets that to zeros. So no earlier input need be read, and whole chunks are dropped.
If the input is mostly noise the base is zeros, which take no room. The state and its base are one entry, because a takeover may keep any prefix of the log.
Earlier builds' entries have no base. They, and the rare changes that replace a state, have the backlog read first. A session that rests could hold back all the others' inputs, so the oldest are read once there are 740 for each slot.

A takeover reads the backlog within the budget for deferred steps. A follower's checkpoint reads it too, over several ticks, so about a quarter of all inputs are still decoded.

| | Before | After |
| --- | --- | --- |
| Time in [the replay](straight-path.md), on a tape with few checkpoints | 1 | 0.955, 0.967 |
| Bytes an input, to both followers | 20.76 | 20.79 |
| Memory of four servers with 4,000 players, MB | 155, 155, 154 | 140, 140, 141 |
| The worst pause at a kill, with 2,000 players in the shard, ms | 421, 689, 461 | 408, 426, 724 |

We had hoped for 8%. The pauses are from development builds on five busy cores, and are too noisy to rank the two.
In another such series, a development build with all of this period's changes paused for 551, 369 and 321 ms, and a release build of `f130a716` for 317, 303 and 301. **That wants repeating on an idle machine.**

**A mistake that a test caught:** rescuing a disk read the sessions without their backlog, and would have saved older states. Listing a table's sessions by ID now asserts that it has caught up.
