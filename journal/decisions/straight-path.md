# One straight path for an input

**The problem.** At `f130a716` a worker took 2.7 to 3 times the bare work of an input. The aim was 1.6 times, towards twice the bundled players on a core.
**It is missed.** The changes on this page took a worker to 0.74 to 0.76 of the time, at `6870e8e3`. [A second round](cost-of-a-shard.md) took 0.76 to 0.79 of that, which leaves **1.83 times the floor**.
[What is left](#what-is-left) is as of that round.

## How it was measured

Every figure is from [the replay bench](../../testing/cost/README.md), in lockstep on one core of a busy 32-core EPYC (Zen 5), without a profile-guided build.
The worker leads 6,000 players in 12 shards and follows 12,000. Its time moved between 600 and 900 ns with the machine's other load, but ratios repeat within about 2%, and at worst 7%.
Every run is listed. **No real cluster was timed on an idle machine for these changes by themselves.**

The floor is `f130a716`'s, 244 to 341 ns. Each build's own floor differs by up to a fifth with how the compiler inlines it, so it makes a poor yardstick.
To run the bench at an older commit, copy `testing/cost` there, drop `players_ipv6`, and write `seal` for `encrypt`.

The first tape lacked the store's answers. The replayed worker was refused by its own empty store, served few players, and showed 3,024 ns. A tape now holds the count of inputs at each pass, and a replay that differs stops.

## Where the 13% went

The replay shows it: `9de5545` took 0.872, 0.884 and 0.884 of `f130a716`'s time. So it was in user space, and was neither the kernel nor the machine.
In one profile of each, as parts of `9de5545`'s total:

| | `9de5545` | `f130a716` |
| --- | --- | --- |
| The loop over packets, with its checks and its waits for memory | 16.5 | 23.0 |
| The game's step, whose first reads wait for the state | 20.7 | 22.6 |
| Writing the reply, which had grown by a digest of 5 bytes | 3.5 | 4.8 |
| Opening and encrypting packets | 14.5 | 15.9 |

Half of it is in that loop. We did not bisect it. Removing the proofs had given back part before this work began: 0.945, 0.954, 0.962.

## What each change gave

Each is against the build before it. Unless the row says otherwise, the hash of all that the worker sends and writes stayed the same.

| Change | Time | |
| --- | --- | --- |
| Open and encrypt four packets to a register | 0.936, 0.947 | Kept |
| One path that borrows its player once, with one exit for all that is unusual | 0.946, 0.975; 0.933 with 670 players | Kept |
| [Followers that leave inputs packed](packed-backlog.md); another log | 0.955, 0.967 | Kept |
| Sessions side by side, 16 to an allocation | 0.957, 0.960 | Kept |
| The heads of 16 sessions fetched together, not one at each packet | 0.954, 0.942 | Kept |
| 32, 64 or 256 together | 0.991 to 1.001 | No gain |
| Footprints fetched 8 or 16 together | 1.013 to 1.031 | Worse |
| Each pass's replies in buffers of their own; no read of what was just written | 0.958 | Kept |
| A step's code as one word, and small copies without a branch | 0.986; 0.973 with 800 players | Kept |
| The digest with AVX-512; long packets encrypted without masks | 0.973, 0.994 | Kept |
| The log's rows packed with `pext` and `pdep` | 1.001, 0.991 | Within the noise. Kept, since a takeover and thinning read through it |
| A batch sorted by shard, or by shard and slot; another order | 1.03 to 1.04 | The sort costs 5 to 8%, and saves less |
| One lock on the disk's queue for a pass, with its buffers fetched ahead | 1.001, 1.014 | Reverted: "Take the lock on the disk's queue for each shard again" |
| [A thinned journal](thinned-journal.md); other writes | 1.039, 1.003 | Kept, for the disk |
| Deltas: masks fetched a stage earlier, one comparison, no copy, `vpcompressb` | Puck 0.72, heavy 0.80, C 0.79, Skyreach 1.00 | Kept |

**No second copy of the rules.** A draft had a separate path for ordinary packets, which stood aside in overload and with `saved = "disk"`. Here, opening ahead is only a cache:
a copy counts if the session still has the key and the nonce that opened it. A reply is written in the clear, and encrypted before any packet leaves its group.

## Wrong guesses

- An earlier experiment had found no gain in a flat array. Most of the waiting was at the first prefetch of each session, which we read as a walk of the page tables. Fewer pages and walks side by side gave 9% together.
- One instruction had 4% of all samples. It read back a length that had just been stored, and so waited for every store before it. Two more such reads were cured, and one is left in `Frame::read`.
- Comparing a state by whole windows added 0.06 bytes to each reply. The last window reaches into a block that was not copied. The bench's count of bytes showed it.
- Games without an extrapolation had gained only 2 to 8% when Skyreach had gained 25%. A quarter of Puck's time was one pointer that was followed too early.

## Other games and settings

Against `f130a716`, on tapes of a seed that nothing was tuned on, but for the last change to deltas.

| | Time | Bytes to players | To peers | To the disk |
| --- | --- | --- | --- | --- |
| Skyreach | 0.759, 0.743, 0.741 | 34.45 to 34.47 | 20.73 to 20.82 | 31.5 to 23.3 |
| With our AVX-512 code switched off | 0.778 | | | |
| With `saved = "disk"`, 3,000 players | 0.731 | 46.22 to 34.39 | 21.42 to 21.53 | 30.3 to 30.6 |
| Heavy, 1,000 players | 0.660 | 364.86 to 364.88 | 262.15 to 261.98 | 374 to 365 |
| Puck, 3,000 | 0.707 | 31.12 to 29.73 | 12.64 to 12.69 | 16.2 to 8.1 |
| `rover.c`, 1,500 | 0.738 | 27.92 to 27.88 | 14.95 to 14.95 | 22.6 to 14.0 |
| Skyreach, 32 shards, an MTU of 1,460, before thinning | 0.794 | 35.30 to 35.81 | 21.63 to 21.80 | |

So the bytes to peers rose by up to 0.8%. Of that, 0.03 bytes are the input that a logged state now carries. The other differences on the wire came with other changes of the same period.

## What is left

Six real servers of one worker each carried 30,000 bundled players, with 32 shards a worker and no kill. `perf` sampled all their threads for six seconds, once for each build, on the busy machine.
The figures are nanoseconds an input. The later build lacks only the second round's last 2%.

| Stage | `6870e8e3` | After | What bounds it |
| --- | --- | --- | --- |
| The game's step | 175 | 161 | It is the game's: 1,420 instructions, and chains of square roots |
| Checks, the guard, digest, code and reply | 288 | 193 | Some 2,000 instructions, which run as fast as the game's. Digest and code are about a third, and are in the floor too |
| Sorting, fetching and opening packets | 126 | 39 | 13 cache lines a session. The cipher's rounds take 8 |
| Encrypting replies | 23 | 15 | The rounds take 8 here too |
| `memmove` | 68 | 52 | A state's footprint, and the copies of replies and of the log |
| Bundles, and their cipher and the links' | 46 | 40 | About 200 instructions, and 100 bytes through the cipher |
| Packing the log, and reading its slots | 82 | 53 | Slots are read five times: by two followers, and to thin three journals |
| Followers' tallies, backlog and states | 74 | 32 | [At most 5% of a worker](cost-of-a-shard.md#ceilings), with the row above |
| The disk's queue, and thinning | 14 | 10 | |
| Peers' messages, and each shard's end of a pass | 84 | 55 | It falls as passes grow longer |
| Sweeps and timers | 26 | 15 | Each session is visited 20 times a second |
| Timing steps | 35 | 6 | One step in 128 is timed |
| Allocation, the loop, and all that is too small to name | 68 | 82 | |
| **The worker, in user space** | **1,107** | **753** | **The floor is about 360,** by its ratio to the game's step in the replay |
| The worker, in the kernel | 267 | 285 | A quicker worker makes more passes. See [passes](passes.md) |
| The server's other threads | 116 | 105 | Over half is the lab's own reads of the API |
| **The server** | **1,491** | **1,143** | |

So 1.6 floors would need an eighth less in the replay, and with 32 shards a quarter. No stage has that to give. Followers that read nothing, no thinning and no checkpoints would together just reach it in the replay,
and each of those buys something that we will not give up. The floor itself has no follower, disk, bundle or check at all.

## The count of instructions

The servers' count fell from 6,479 to 6,140. Valgrind has neither AVX-512 nor VAES, so it counts the portable paths.
The generator's was recorded as 9,834, and is now 10,507. On this machine `e9ad2c6d` already counted 10,261, for a reason that we did not trace.
Of the rise since, 33 are in the client's `poll_transmit`, and 25 are the bundler's copy without a branch. Most of the rest is in the harness, which gained lean players. None of it was trimmed.
