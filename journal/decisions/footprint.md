# Touching less memory

**The problem.** With bundles or AF_XDP, our own code was half or more of an input's cost, and the load generator gave way before the servers did.
Profiles by source line showed waiting for memory all over, and no one function above a tenth.

Figures are nanoseconds an input, from `perf record` on a 32-core Xeon VM during
`trial --bundled --servers 8 --workers 2`, with 40,000 sessions before (`1086e13`) and 48,000 after (`a4b20f7`). Identical runs differ by about 10%.

| | Before | After |
| --- | --- | --- |
| Server, own code | 1,640 | 1,280 to 1,320, before the last two changes below |
| Generator, own code | 3,210 | 2,090 to 2,210 |

## What was kept

| Change | Why it helps | Seen in the profile |
| --- | --- | --- |
| **A game names its step's footprint** | Skyreach's step can write 8 of its 19 cache lines. Only those are fetched, copied and compared | With the next row, load, copies and delta: about 700 to 420 |
| Fetch two packets ahead | The footprint is known only once the state's first line has come | |
| The same step in fewer instructions | A hardware square root, constant divisors, narrower sums. The hash of 144,000 states is unchanged | 350 to 210, and the generator runs it twice |
| **Followers let inputs pile up for 8 ticks** | A session is fetched once for eight inputs | No gain at first: 160 against 120. The scan built a large `Entry` for each input. With a narrow reader, 60 to 90 |
| A pass skips shards that are not its worker's | It looked at all 512, and a large fleet has many thousands | Lost in the noise here |
| **A simulated player reads its reply at its next frame** | Its memory is fetched once an input, not twice. The reply keeps its time of arrival | Fetching and delivering: 680 to 380, with the next row |
| Huge pages for the generator | An input touches a dozen pages | Fetching: 370 to 220 |
| **The client compares digests** | One step an input at any round trip, where a link over 10 ms took two | Costs about 120 more on a quick link |

We had held the footprint back because a game that got it wrong would send wrong states. That is true of determinism too, and it is caught the same way:
the determinism test checks it at every step, and the lab's checker still replays and compares all 1,200 bytes without it. A game that names none loses nothing.

## A generator that fell behind for good

From 48,000 bundled sessions up, trials had pauses of 10 to 12 s. The cause was the generator. When late, it sent a packet for each overdue frame,
and each repeated all the inputs before it, so its work grew with the square of its lateness. Packing inputs led its profile.
Frames over 30 ms late now leave in one packet, as they would from a game that had hung. They are late already, and count as late.
Offered 100,000, which is far beyond it, two runs now had worst pauses of 1.3 and 3.5 s.

## What failed, and wrong guesses

- **Packing deltas without branches** (`1b9abb1`), by moving a word's bytes in three masked shifts. We expected 40 to 80 ns. Making a reply took 229 and 271 ns against
  202 and 229 on a long link, and 112 against 86 on a quick one. The time was in cache misses on older parts of the state, which are now fetched ahead: 161 and 187 against 189 and 242.
- **Building for x86-64-v3:** 1,731 against 1,682 on the server, and 2,861 against 2,708 on the generator. No gain, again.
- **Our earlier finding that huge pages do nothing was probably a bad experiment.** glibc's setting again changed nothing, but a pointer chase takes 59 to 66 ns without them and 19 with.
  We take it that the setting does not reach the threads' arenas. Forcing one arena made the generators fight over its lock, and the trial collapsed.
- **Huge pages for the server,** through mimalloc: its own code took 1,176 ns against 1,320, but memory went from 615 MB to 1,031. Not kept.
- We guessed that the generator could be brought to 1.6 µs. It is at 2.4, and flat: two steps, two seals, the limits, the relay and the books.

## Left alone

After a kill at 85% busy, catching up takes all the rest for about 300 ms, and most bystanders' late inputs fall there. Copying shards one at a time while a worker
is pressed should help bundled capacity by a few percent. It would lengthen the time without a second follower, and we did not build it.
