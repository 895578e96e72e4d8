# Lean players

The generator cost more than the servers, and limited every large run. We wanted an input to cost it at most 40% of what it did at `f130a716`, with every state still checked.
With nine players in ten lean, it costs **40.4% in runs of 24 s, and 44% in runs of 12 and 16 s. That is a miss, though a near one.** [The run of 75,000](seventy-five-thousand.md) has a page of its own.

## The designs

Figures are the generator's nanoseconds for an input, with the kernel, the logins and the read-back, on idle machines with 32 virtual cores of AMD's family 25. The crowd is that of `scenarios/fleet-million.toml`, with no fault, and
`--sessions 36000 --servers 14 --workers 1 --generators 14 --bundled --bundle-bytes 16000 --set gather_us=1000 --admit everyone`. Old and new ran in turn, each against its own servers, in plain release builds. The new one had `--lean 0.9`.

| Design | Seconds | `f130a716` | New | Ratio of medians |
| --- | --- | --- | --- | --- |
| 1. The real client and meter, with only the states and the checker replaced | 10 | 3,687, 3,589, 3,475 | 2,856, 2,450, 2,974 | 0.80 |
| The same, with `--replay predicted` | 10 | 3,340, 3,201, 3,280 | 2,694, 2,506, 2,853 | 0.82 |
| 2. Steps made 32 at a time, a turn of its own on the client's real connection, and one waking for each bundle | 12 | 3,973, 3,763, 3,815 | 1,957, 2,039, 1,835 | 0.51 |
| **3. Steps made 64 at a time, and steady players** (`fe67a756`) | 12 | 3,860, 3,499, 3,598 | 1,602, 1,465, 1,583 | 0.44 |
| The same | 24 | 3,802, 3,641, 3,527 | 1,507, 1,401, 1,567 | 0.41 |
| The same, with [less memory for a turn](#less-memory-for-a-turn) and cheaper stalls (`03246ee4`) | 16 | 3,974, 3,598, 3,481 | 1,708, 1,568, 1,424 | 0.44 |
| The same, with [a cheaper sum of equipment](#the-last-tries) (`1f51b8a9` plus `1526156d`) | 24 | 3,964, 3,924, 3,687 | 1,802, 1,512, 1,585 | 0.404 |

The pairs of `03246ee4` are 0.43, 0.44 and 0.41, so the 3 to 5% that profiles showed cannot be seen in it. Its servers took 2,934, 2,413 and 2,383 ns against 1,946, 1,767 and 1,676.
The old build was 97.648% (which fails T1), 99.973% and 99.906% on time, and the new one 99.995%, 100.000% and 100.000%. No state was wrong or lost.

Design 3 had cheaper servers beside it than the others, and virtual cores share real ones, so a little of its gain may be theirs. It was not timed against `--replay predicted`, which made the old generator 9% cheaper.
Design 2 ends at the commit "Hand a crowd its datagrams in batches".

Before all these, a prototype with a flat array of players took 35% of the cost, on a Xeon and without the kernel. It had no pacing, resending, failover, meter or real clients, and its regular order flattered the servers.

## How it works now

A player is in one of three forms, and each gives way to the one above at anything that it does not expect.

| Form | Has | Going up a row costs |
| --- | --- | --- |
| Real | the client, its three states and the checker | |
| Lean | the client, for pacing, resending and probing; a script in place of the states | about 32 steps made again, and as many thrown away |
| Steady | the script, and the few numbers of the client and the meter that change while replies come within 40 ms | a copy of those numbers |

**A script.** A bot's input depends on the predicted state, and not on the clock. So 64 steps are made in a row, while the state is in the nearest cache. Each is held to the game's limits, compared in all its blocks, and coded as a server would.
A turn then touches 16 bytes of the script and one code, in place of the state's 1,200. A reply is right if it has those very codes and that digest. The price is that a bot must be `Clone`, so that it can be wound back.

**Why three forms.** A steady player repeats one rule of the client: while at most four inputs wait, and for under 40 ms, each leaves at once with all the others. Without the middle form, a stall of 50 ms would make every player real,
and the generator would then be too dear to catch up. Without the steady form, we had design 2: its turn took 1,650 instructions spread thinly over the connection's and the meter's questions, and about 25 cache lines.

`testing/load/tests/play/lean.rs` plays kills, loss, commands, swelling delay, a stuttering generator and planted wrong steps, with and without lean players. It demands the same datagrams at the same times, and the same report.
Players take their turns from the same wheel at the same random phases, so the order is as shuffled as before.

## What a stall costs

On many machines, hosts stood still for 20 to 100 ms now and then, and players' pauses reached 230 ms. We suspected that a stall of 40 ms made players real.
So we stopped the generator, or one of three servers, eight times with SIGSTOP. One thread played 6,000 bundled players, and was 55% busy. The figures are the milliseconds' worth of inputs that one stall made late, among the players whom it hit.
No design can do better than the stall less 17 ms. These are single runs, side by side, on a busy machine of family 26.

| Stopped | For | Before | After `7c51bb81` |
| --- | --- | --- | --- |
| The generator | 30 ms | 45 | 34 |
| | 100 ms | 172 | 151 |
| | 150 ms | 397 | 239 |
| A server | 100 ms | 107 | 112 |
| | 150 ms | 203 | 162 |
| | 200 ms | 239 | 225 |

With 4,000 players, stalls of 30, 60 and 100 ms then cost 24, 57 and 123 in the generator, and 20, 59 and 106 in a server.

The suspicion was wrong up to 100 ms: nobody became real, and the rest is the time that the missed steps take. The cliff came at 120 ms, where clients probe.
A challenge of the path, a repeated state, a notice of a burst and a reply with only a digest each made a player real. Digests then kept it real for as long as its server slowed it down, which is just when the generator has no time.

- A lean player now takes all of those, and a reply that follows a lost one. It compares whatever codes the reply has, and always the digest.
- A generator that had hung sent each player's last three frames singly, each packet with every earlier input. It now sends one packet.

The two were not timed apart. We did not build a reserve of steps, which a punctual generator would refill and a late one spend. By the table it could save a quarter of a stall's cost at most.

## Less memory for a turn

These are shares of a profile of one thread with 3,000 players, against the game's own share, which did not change. Together they took 3 to 5% off.

| Change | Before | After |
| --- | --- | --- |
| The wheel has a list for each 16 slots, where it had one for each | 3.1% | 2.2% |
| A script's codes lie end to end, and are fetched ahead. Those of over 16 bytes had been behind two pointers | 2.3% | under 1% |
| A real client copies its state without the padding, and the lab fetches all of it ahead (all copying) | 4.0% | 2.2% |
| The bundler's first search for a lane is inlined (all sending to the relay) | 3.1% | 3.1% |

Fetching 24 bytes of the codes gained nothing, since `memcmp` reads 32. Giving all real clients of a batch their turns together, to keep their code warm, cost 1.5% more, and was dropped: their misses then have no other work to hide behind.
A profile-guided build had been trained without lean players, so their code was compiled for size. It now has some. That was not timed.

## What each change gave

Only the rows above were timed on an idle machine. These are instructions for an input in `input_cost 1000 1000 0 0.9`, where the game's own are 2,400, and Valgrind's cipher takes about 900.

| After | Instructions | On a busy machine |
| --- | --- | --- |
| Design 1 | 9,019 | 1,658 ns, with 5,000 players on one thread, where `f130a716` took 1,848 to 2,006 |
| Scripts, a turn of their own, and the cipher's four lanes | 8,648 | 1,561, 1,609 |
| The usual reply read and booked in a straight line | 8,264 | |
| The relay's table mapped directly, and one waking for each bundle | 8,124 | 1,336, 1,311 |
| Steady players; the relay guesses a sender by its number; no copy of the state for each step | 7,472 | With 36,000 on 14 threads: 1,279 and 1,216, against 1,557 before and 2,478 for `f130a716` |
| 64 steps at a time, and the wheel's room used again while it is warm | not counted | 1,289, at a busier time: no gain was seen |

## Wrong guesses

- **That the three states and the decoder were most of the cost.** Design 1 took only a fifth off.
- **That the rest was the state's cache misses.** Scripts took those out of the turn, and at first gained almost nothing. A step is as slow in the cache as out of it, and a turn that has no step has nothing to hide its own misses behind.
- **That most codes fit in eight bytes.** So many did not that fetching them took 4% of the time. Nor did room for 16 end that.
- **That a sleep is free.** One thread took 2,700 ns an input with 1,000 players and 1,560 with 5,000, which comes to over 50 µs for each waking. Every function was slower alike, so we think that the host leaves a halted core's caches cold.
  A bundle leaves only once a millisecond, so a bundled generator now sleeps for that long, and then sends its bundles without waiting again. By itself, in design 1, that sleep gave 2,559, 2,502 and 2,655 against 3,107, 3,077 and 2,988, for 0.1 to 0.7 ms of median latency.

## What else was tried

| Each by itself | Result |
| --- | --- |
| The wheel's slots as linked lists in one array | Following the links cost what the vectors' misses had. Undone in "Arm the wheel in a loop of its own" |
| In design 1, prefetching the state past the larger caches | 3,157, 2,975, 3,067 against 3,107, 3,077, 2,988 |
| In design 1, copying and comparing only the game's footprint | 2,987, 2,848, 2,975. It checks less |
| Letting the client undo a bad reply by blocks | 4% of a real client, for a hundred lines in the decoder that games ship |

We did not sort players in memory by their moments in the tick. Clocks that are 100 ppm apart undo that order within a minute, so it would only have flattered short runs.

## What is left

One profile of design 3 with 32 steps at a time, on a busy machine of family 26:

| Part | Share |
| --- | --- |
| The game: step, bot and limits | 28% |
| Steady players' turns | 13% |
| The wheel, the mail and fetching ahead | 12% |
| The real tenth, without its game | about 12% |
| Scripts: comparing, digests, codes, and handing over to the checker | 11% |
| The relay | 7% |
| The cipher | 5% |
| The kernel, and all else | about 12% |

Each waking costs about 50 µs in the kernel, so a thread with more players is cheaper for each.

## The last tries

The profile is flat. On family 25, no function has over 11%, and the kernel has 8%. These are single profiles of one thread with 3,000 players on a busy Xeon, in units of the time of three functions of the game that did not change. A whole input takes about 9.

| Each by itself | Before | After | |
| --- | --- | --- | --- |
| Skyreach adds up its equipment four abilities to a word. The compiler had made some 250 vector instructions of that loop (the step and the sum) | 0.83 | 0.73 to 0.75 | Kept. It is 1% of an input |
| Two states are compared four blocks at a time, with fewer instructions (the comparison) | 0.21 | 0.19 to 0.24 | No gain, so reverted |
| Scripts are fetched ahead for one, two or eight players at a time, and at other distances (the whole input) | 9.6 | 9.0 to 9.4 | Not kept. The time spent in fetching hardly moved, and one profile cannot tell 5% |

The pairs of `1f51b8a9` plus `1526156d` are 0.45, 0.39 and 0.43, so its 1% cannot be seen there: the step from 0.44 to 0.404 is the longer run, and noise. It was at least 99.988% on time, and `f130a716` 91.0, 94.8 and 99.1%.

We did not turn the players' clocks from floating into fixed point, which we put at another 1%, because that would move every time in the simulator's pinned seeds.
