# Lean players

The generator costs more than the servers, and limits every large run. We wanted an input to cost it at most 40% of what it did at `f130a716`, with every state still checked, and then 75,000 bundled players on 32 cores.
**Both were missed.** With nine players in ten lean, an input costs 80% of what it did.

## The options

| Design | Result | Verdict |
| --- | --- | --- |
| A prototype: a flat array of players in the order of their turns, with its own sender | 35% of the cost, on a Xeon, without the kernel | It had no pacing, resending, failover or meter, and its regular order flattered the servers. Finishing it meant a second client |
| The real client and meter, with only the states and the checker replaced | 80%, on real clusters | Kept |

A `Lean` steps once, codes the step as a server would, and compares each reply's codes and digest with its own. It calls no state wrong: any other reply ends it, and goes to the real client and checker.
Players take their turns from the same wheel at the same random phases, so the order is as shuffled as before. `testing/load/tests/play/lean.rs` plays kills, loss, commands and planted wrong steps with and without lean players, and demands the same datagrams and the same report.

The checker is handed a state every 64 steps, which bounds the replay when a player becomes real. A late reply does not end a `Lean`, or a short overload would make the generator dearer.

## What it gave

An idle machine with 32 virtual cores of AMD's family 25. The crowd is that of `scenarios/fleet-million.toml`, for 10 s with no fault, with
`--sessions 36000 --servers 14 --workers 1 --generators 14 --bundled --bundle-bytes 16000 --set gather_us=1000 --admit everyone`. Old and new ran in turn, each against its own servers.
Figures are the generator's nanoseconds for an input, with the kernel, the logins and the read-back. The new build was not timed there without `--lean`.

| | `f130a716` | With `--lean 0.9` | Ratio of medians |
| --- | --- | --- | --- |
| `--replay own` | 3,687, 3,589, 3,475 | 2,856, 2,450, 2,974 | 0.80 |
| `--replay predicted` | 3,340, 3,201, 3,280 | 2,694, 2,506, 2,853 | 0.82 |

These had `--lean 0.9` and a kill. Each is one run, each failed, and none had a violation.

| Players | Seconds | Servers, generators | On time | Inputs that left late | Generator, servers (ns) |
| --- | --- | --- | --- | --- | --- |
| 75,000 | 16 | 14, 17 | 32.2% | 74% | 2,476, 1,993 |
| 75,000 | 16 | 16, 15 | 64.5% | 56% | 2,177, 2,017 |
| 75,000 | 16 | 18, 13 | 35.4% | 92% | 2,094, 2,360 |
| 48,000 | 128 | 15, 16 | 98.9% | 1.5% | 2,929, 2,236 |

At 4.2 µs for both sides, 75,000 players need all 32 of these cores, with no slack. The run of 48,000 dropped no input and paused for 836 ms at most, but missed T1, T4, and T3's recovery.

## Why so little

The wrong guess was that the three states and the decoder were most of the cost. In `input_cost`, the first lean build took 9,019 instructions an input with 1,000 players, against the recorded 9,834 for 4,000 real clients that trust their predictions.
One profile of the trial above gave these shares. A cache miss counts where it was waited for.

| Part | Share |
| --- | --- |
| The game: step, bot and limits | 16% |
| Taking a reply: meter, tally, pace and the comparison | 13% |
| Wheel, mail and the rest of a turn | 11% |
| Waiting in prefetches | 10% |
| The kernel | 9% |
| The lean player's code, digest and comparison of blocks | 7% |
| The client's sending | 6% |
| Copies | 5% |
| The relay | 5% |
| The cipher | 4% |

The game, coding, copies, cipher, relay and kernel are 46% of today's cost, or 37% of `f130a716`'s. So on this processor the goal leaves almost nothing for pacing and measuring.
A lean turn still touches about 60 cache lines: 23 are the virtual user, and 19 the state.

## What else was tried

The same trial, in turn, on another machine of that family. The code is in the commit "Try three ways to make a lean player cheaper", which the next reverts.

| Each by itself | Generator (ns) | Verdict |
| --- | --- | --- |
| As it is | 3,107, 3,077, 2,988 | |
| Prefetch the state past the larger caches | 3,157, 2,975, 3,067 | No gain |
| Copy and compare only the game's footprint | 2,987, 2,848, 2,975 | 3%, and the servers varied as much. It checks less |
| Sleep for 1 ms between batches, not 0.4 | 2,559, 2,502, 2,655 | 17%, for 0.1 to 0.7 ms of median latency. Not kept: a full generator does not sleep, and direct players were not measured |

Two cache misses showed only in a profile, since the compiler loaded the session's ID before it knew whether a violation or the wiretap needed it. Each in turn took about a tenth of the generator's time in `input_cost`. The lean player and the device now keep a copy.

Three smaller drafts had given 6% together. Two are kept in part, and were not timed by themselves: the checker forgets a read that showed no commands, and a real player's session is prefetched.
The third let the client undo a bad reply by blocks, for 4%. It is left out, since it adds a hundred lines to the decoder that games ship, and now serves a tenth of a large crowd.

Not tried: keeping the virtual user's hot fields together, booking the meter's counts once a second, skipping frames that have no input, the cipher's four lanes, and a build guided by a profile.
