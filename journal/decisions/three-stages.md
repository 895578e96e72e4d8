# Open, step, answer: an input's path in stages

**The problem.** A real server spent about three times the leader's bare work on an input, and the aim was twice. A bare loop that opened a whole pass, then stepped it, then sealed it, with one hot cache line a session, had taken 0.6 of the worker's time.

**The aim is missed.** The stages are now the one path, and by themselves they gained nothing. What gained was taking instructions out of the usual packet and the usual reply.
That paid for [the new formats](compact-packets.md), which had made a worker 6 to 7% dearer, and little more. With the cheaper log of those formats, a worker now takes 0.93 of the time that it took at `588d2170`, and 0.96 of `5205a21d`'s.
That is 2.0 floors in the replay, and about 3.5 in a real server, whose frames, kernel and other threads the replay lacks.

## How it was measured

- A *time* is from [the replay bench](../../testing/cost/README.md), in lockstep on one core of a busy EPYC VM (Zen 5), three times: `record --shards 96 --sessions 18000 --mtu 1460 --warm-ms 6000 --timed-ms 4000`. It is a share of `588d2170`'s, which took 490 to 730 ns, or 2.1 floors. Ratios repeat within about 2%.
- *Instructions* are those of `cargo xtask cost`, for three servers. Valgrind has no AVX-512, so they include the portable cipher.
- No change below altered the hash of what the worker sends and writes, except where the row says so.

## What each change gave

| Change | Time | Instructions | |
| --- | --- | --- | --- |
| `588d2170` | 1 | 5,747 | |
| Stages, at first: 256 packets opened, then each shard's stepped, then answered; memory fetched by addresses that are looked up once | 1.025, 1.075, 1.073 | | The compiler no longer inlined the guard |
| The same, with the step as one call | 1.001, 1.013, 1.013 | | |
| Heads fetched again just before the step | 0.974, 0.982, 1.001 | 5,940 | Kept |
| The new formats, on top | 1.072, 1.061, 1.067 | 6,189 | Not this page's |
| The usual reply written apart; a path compiled for compact Inputs, which unusual packets leave for good; a step's code handed on as a word | 1.042, 1.051, 1.041 | 5,889 | Kept. The coder had fallen out of line, and lost its constant lengths |
| The coder with those lengths again | 1.011, 1.024, 1.015 | 5,650 | Kept |
| A follower's unwritten log fetched ahead, and the lines that a sweep reads | 1.006, 1.024, 0.977, beside 1.033, 1.046, 1.011 | | Kept |
| Packets fetched ahead too | 0.999, 1.014, 0.964 | | Kept |
| Groups of 64, and states four packets ahead | 0.999, 0.987, 0.966 | | Kept, though within the noise |
| A digest in the usual reply; the coder as one call | 1.006, 0.997, 0.985, beside 1.011, 1.007, 1.005 | | Kept. It matters on a real link, where every fourth reply has a digest |
| The new log, which needs no thinning, and all else up to `129668cc` | 0.914, 0.933, 0.960 | 5,469 | Mostly not this page's |

The replay has no frames, so these are shares of a real server's samples on memif, from one profile each:

| Change | Before | After |
| --- | --- | --- |
| One loop from the inbox to the node, in the place of `inspect`, `filter_map` and `peekable` | 2.6% | 1.0%; 0.5% in a later profile |
| A next hop found without `or_else`; small frames copied in two pieces, and their first line without a loop | 7.5% | 5.0%, in that later profile, whose passes were longer |

## What lost

| Idea | Time | |
| --- | --- | --- |
| Each shard's packets sorted by slot, by counting; another order of replies | 1.025, 0.981, 1.025, beside 0.998, 0.978, 1.007 | It halves the packing of the log, and the time turns up elsewhere. This is the third such sort to lose. See `f3341b0c` |
| A whole pass opened at once, up to 1,024 packets | 1.041, 1.068, 1.078, beside 1.014, 1.084, 1.071 | No gain |
| States fetched one packet ahead, as before the stages | 1.162, 1.205, 1.218, beside 1.006, 1.089, 1.073 | Without the reply between two steps, that is too late |
| Heads fetched a group ahead, one during each step | 1.042, 1.037, 1.015, beside 1.006, 0.997, 0.985 | `57ee0953`, undone by the next commit. One prefetch had 17% of the loop's samples: it waits for the page tables, and holds up all that follows |
| A burst of prefetches, one for each session's page, before a group | 0.996, 0.979, 1.012, beside the same | No gain |
| The disk's queue fetched ahead of its writes | Not timed apart | The wait stayed. It was for the source of that copy |

**One hot line a session: not built.** We first took its ceiling. A tape of 600 players in three shards fits the second cache whole, and took 1.105 of the large tape's time. Its passes are smaller, so that is no clean comparison.
But the functions that wait for sessions lost only about 20 ns between the two profiles, or 3%. A session's head now takes six lines and its codes one, beside eight of its state.

## Wrong guesses

- **That the bare loop's gain was its order and its layout.** Its study had not separated those from what it omits. It has no replay window, no silence, no marks, no payloads to choose from and no bounds checks, and those are the difference.
- **That this is a problem of memory.** Nearly every gain came with fewer instructions. A worker runs about eight a nanosecond, and its profile is flat.
- **That what is inlined stays so.** Three times a change elsewhere left the guard's `catch_unwind`, or the closure in it, a call. That cost up to 240 instructions, and only the count showed it.

## Other games

These are shares of `5205a21d`'s time, with `--mtu 1460 --warm-ms 3000 --timed-ms 3000`. To repeat them, copy `examples/worker_cost.rs` for the other game. A game in C needs `surefoot_c::host` around it.

| Players and shards, on three servers | At `abe820a3` | With the new log, and only changed blocks hashed where there is no footprint |
| --- | --- | --- |
| Heavy, 300 in 9 | 1.006, 0.991, 0.991 | 0.956, 0.958, 0.953 |
| Heavy, 3,000 in 96 | 0.989, 0.981, 0.990 | 0.931, 0.921, 0.921 |
| `rover.c`, 450 in 9 | **1.067, 1.089, 1.071** | 0.957, 0.984, 0.977 |
| `rover.c`, 13,500 in 96 | **1.049, 1.027, 1.042** | 0.949, 0.936, 0.945 |
| Skyreach, 18,000 in 96 | | 0.949, 0.962, 0.968 |

The two changes of the last column were not timed apart. Two copies of one build differed by up to 2.5% on these tapes.

## Where the time goes

Three real servers carried 7,500 players on memif, with `--set gather_us=2000` for passes as long as a full server's. They shared four cores with two generators, and other work took 37 to 50% of those, so no run was on time.
`perf` sampled all their threads for six seconds, three times for each build, in turn. The figures are nanoseconds an input. Functions were dealt to stages by their names.

| Stage | `588d2170` | `129668cc` | What bounds it |
| --- | --- | --- | --- |
| The game's step | 186, 205, 187 | 174, 183, 189 | It is the game's: 1,350 instructions |
| Checks, the guard, digest, code, reply and its cipher | 276, 315, 305 | 239, 286, 277 | About 1,900 instructions. The digest and the code are a quarter, and no other line has 5% |
| Sorting, fetching and opening | 74, 82, 96 | 76, 90, 76 | A walk of the page tables for each session |
| Frames, and the way from the inbox to the node | 114, 121, 145 | 90, 117, 105 | Three copies in and two out, both checksums, and lines that another core wrote |
| `memmove` | 62, 61, 67 | 56, 62, 59 | A state's footprint, the log, and replies |
| The log: packing, following, the disk's queue | 113, 121, 118 | 97, 104, 112 | Three replicas |
| Peers' messages, and the ends of passes | 85, 88, 87 | 77, 85, 84 | 96 shards in each pass |
| Sweeps, timers, allocation and all else | 92, 98, 94 | 88, 89, 91 | |
| The worker, in the kernel | 110, 118, 128 | 109, 134, 139 | Peers' datagrams, and naps |
| The API, which the lab reads | 76, 73, 82 | 73, 82, 79 | Per server, not per input |
| The journal | 33, 36, 36 | 33, 38, 39 | Twenty syncs a second |
| The watchdog, the coordinator and the store | 81, 85, 83 | 81, 76, 86 | Per server: about 2% of a core |
| **The server** | **1,301, 1,404, 1,427** | **1,193, 1,345, 1,336** | **The leader's floor is about 350,** by its ratio to the game's step in the replay |

## Sessions a core

[The searches](../../reports/capacity-since-5205a21d.md) miss every goal: 4,564 a core on memif, for 6,000; 1.09 times `5205a21d` on AF_XDP and bundled, for 1.4 and 1.5; and 0.91 times on sockets, for no less.
They have that period's other changes too, among them a cheaper takeover and shorter naps. We have not traced the loss on sockets, which is about as large as the searches' spread. The naps are our first guess.

## What stands in the way

Twice the floor is 700 ns. The game's step, the kernel and the other threads take 500 of them, at 2,500 players a server. That leaves 200 for all the engine's work, and the floor's own share of that is 165.
At 6,000 players the costs for each server and pass fall by more than half, and about 400 ns would be left. The engine takes 720 to 830.

No stage has that to give while it keeps its checks, its followers and its journal. [A profile-guided build](twice-the-players.md#the-ideas) is still the largest single gain.

