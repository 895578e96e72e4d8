# A budget of bytes for each link: tried, and lost

## The problem

A link that loses datagrams sends copies. That cures noise, and makes a shortage worse. Two detectors tell them apart: `policing.rs` by which copy of a row is lost, and `copy_induced_loss.rs` by how the loss began.
They looked like two patches on one idea, and four bugs are open around them: [`shortage-without-queue`](../bugs/shortage-without-queue.md), [`crash-in-a-shortage`](../bugs/crash-in-a-shortage.md), [`all-links-cut`](../bugs/all-links-cut.md) and [`eager-clients`](../bugs/eager-clients.md).

## What was built

**A. One budget.** The receiver measures the bytes a second that were sent and that arrived, over 100 to 400 ms. If what was sent has changed 1.7 times, and delivery has followed less than 0.4 of that, delivery is the link's budget.
Originals go first, so a link that loses at its budget has nothing left for copies, and raises its worker's level. Both detectors were deleted. The commit is "Try one budget of bytes for each link, from its rate of delivery".

**B. The same, beside the rows of copies.** It replaced only the second detector, compared only lossy windows, and asked for a change of 2.5 times. The level also fell half as fast while a limit was known. That is the next commit, and the one after it reverts both.

| | Present design | A | B |
| --- | --- | --- | --- |
| Skyreach behind policers: seeds of 60 that failed | 0 | 0 | 0 |
| The game `heavy` behind policers, of 100 | 3 | 24 | 2 |
| The same with a crash, of 48 | 25 | 37 | 23 |
| Its longest pause | 5.7 s | 11.5 s | 5.6 s |
| One lossy server or zone, of 200 | 0 | 1 | 1 |
| Its longest pause | 0.8 s | 1.5 s | 2.2 s |
| A limit that drops by chance, with few players (open) | Fails | **Holds** | 3.0 s |
| 88% lost on every link, two players | Holds | 18.8 s | 19.9 s |
| The same with many (`all-links-cut`) | Fails | 14.8 s | 6.5 s |
| `eager-clients` | Fails | 19.6 s | 19.6 s |
| Other tests of lossy links and overload that failed, of 45 | 0 | 9 | 7 |

The first six rows are of the simulator, from seed 0, with `--story shortage --policed`, then `--short-crash --servers 4`, and `--faults lossy,zone-lossy`. The others are the node's tests.

## Why it lost

A link carries about a hundred datagrams a second, and a verdict is needed within a few tenths of one. At 88% loss a window has about five arrivals, so its rate is mostly chance.
A wrong verdict then seems to sustain itself: without copies hardly anything arrives, and nothing changes enough to overturn it. We did not trace that further.
A row of copies is a paired experiment within a microsecond, so it needs no steady rate. That is why the present design stays.

## What we learnt

- A alone held behind a limit that drops by chance. It distrusts copies from the first window, which is the very thing that fails behind noise.
- A slower fall of the level is within chance: 2 and 23 seeds against 3 and 25.
- No budget on the servers' links can mend `eager-clients`, since the clients alone fill the link. Nor `crash-in-a-shortage`, where the originals alone need 63% of the usual bytes and have 60%. Both need clients that give up inputs.

## Shortages on long, lossy links

Seeds 0 to 59 of `--story shortage --player-links`, with the present design. Pauses and drops count only where a shortage leaves 75% or more.

| Links | Game | Longest pause | Seeds that dropped inputs | Seeds that were under 99% on time afterwards |
| --- | --- | --- | --- | --- |
| 250 ms, 2% lost | Skyreach | 1.4 s | 0 | 3 |
| The same | `heavy` | 1.4 s | 4, with 9 to 221 | 1 |
| Mobile | Skyreach | 1.5 s | 2, with 15 and 22 | 22 |
| The same | `heavy` | 1.7 s | 16, with 42 to 1,865 | 28 |

In one more seed of the first row, a shard moved although all servers were short.
