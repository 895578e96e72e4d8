# What an input costs

At `34221ac` a bundled input took a worker about 1,050 ns and a generator about 2,100, and direct capacity had fallen by 16% since `087c4b6`.
The aim was 90% of that for the servers and 83% for the generator, with no check cut. **Neither was reached.** By time, the generator is at about 95%, and the servers, which now also keep a digest of every step, at about 108%.

## A measure that noise cannot spoil

The same build varied by 15% and more between runs of a real cluster, and these machines have no performance counters. So `cargo xtask cost` runs a real crowd, relay and three workers
on one thread, on a made-up clock, and counts instructions with callgrind. Two runs of one build differ by less than 0.5%.

Counting the whole run took 104 s, nearly all of it before the timed part. The bench now tells Valgrind when to begin, and takes about 25 s.

It has three blind spots: the kernel, cache misses, and the cipher. Valgrind has no VAES, so about 900 instructions on each side are the library's cipher, which newer processors never run.
A quicker cipher for older processors would have improved the figure and no machine that we measure on, so we left it. For the same reason we left Skyreach's own step, about 1,450 instructions, alone.

| Instructions an input, with `--replay predicted` | Servers | Generator |
| --- | --- | --- |
| `34221ac` | 6,036 | 9,951 |
| With checked replays, after the small changes below | 6,680 | 9,059 |
| A digest by multiplication, and a simulated player in one piece of memory | 6,155 | 8,960 |
| As it is now, with that layout taken back | 6,150 | 9,082 |

## The small changes

Each was measured on `34221ac`, by running two builds at once on one core. Each is about as large as that method's error of 2%, but their sum is not.

| Change | Time |
| --- | --- |
| Fetch each session while the packets before it are handled; one guarded call for a step and its footprint | Servers: 0.995, and 1.5% fewer instructions |
| Compare a prediction's blocks with AVX2 | Generator: -2% |
| Round trips in nanoseconds, since making a `Duration` takes a division | -1.6% |
| Latencies in a plain array of buckets | -1.3% |
| Guess a bundle's lane from a hash of its address | -2.2% |
| Copy a footprint in runs; inline the square root | -1.5%; servers -2 to -4% |
| A simulated player in one piece of memory | -8% under cache pressure, and +5% alone on a quiet core. Taken back: see below |
| Prefetch into the second cache | -2% on each side. Taken back |

No gain came from fat LTO, `x86-64-v3`, sealing a pass's replies together, a longer prefetch or a longer backlog at followers.

## The digest

A leader now keeps [a digest of every step](digests.md), so that a successor can check its replay. That took 639 instructions an input, a tenth of the whole: it found the changed bytes,
and then mixed each changed word twice. The digest now multiplies the two halves of each word, as XXH3 does, and AVX2 does that for four words at once. It takes 206, and finds the changed
blocks on the way, so the step's code compares only those.

Adding the two halves of a product is cheaper than their xor, but is nearly arithmetic modulo 2³² - 1. A field that changed by `0x01010101` would then go unseen once in 255 times, so we kept the xor.
Our first test asked that no two of the 9,728 flips of one bit give the same digest, and two did. Over 400 random sets of keys there were 0.0075 such pairs a set, where a perfect hash would have 0.011. So that was chance, and the test now allows one pair.

With the players' packets held back for 100 ms, when a client checks a whole state's digest at each reply, the new digest, with the layout that was later taken back, took the servers from 7,665 instructions to 7,143, and the generator from 13,135 to 10,823.

## Time is not instructions

We then ran four builds of the bench at once on each of eight cores, so that each met the same noise. The figures are medians of the ratios to `34221ac`, with their range. Four to a core overstates cache misses.

| Round | Build | Servers | Generator |
| --- | --- | --- | --- |
| 1 | After the small changes, with the old digest | 1.17 (1.01 to 1.21) | 0.92 (0.89 to 0.97) |
| 1 | The new digest, a player in one piece, and prefetch into the second cache | 1.16 (0.96 to 1.20) | 0.98 (0.92 to 1.09) |
| 2 | The same | 1.15 (1.10 to 1.19) | 0.99 (0.96 to 1.01) |
| 2 | Prefetch into the first cache, and the state on a cache line | 1.12 (1.08 to 1.15) | 0.98 (0.97 to 0.99) |
| 2 | And the player's memory as before: **kept** | 1.10 (1.06 to 1.13) | 0.96 (0.94 to 0.96) |
| 3 | The same | 1.07 (1.05 to 1.12) | 0.95 (0.94 to 0.98) |
| 3 | And sessions fetched eight at a time, as before | 1.08 (1.04 to 1.12) | 0.95 (0.94 to 0.96) |
| 3 | And footprints copied block by block, as before | 1.09 (1.05 to 1.13) | 0.94 (0.93 to 0.96) |

So two changes that had gained on `34221ac` lost on today's code, while they lowered the count of instructions or left it alone. We did not find out why.
The profile also showed that new fields had pushed a session's state 8 bytes past the start of a cache line, so the end of each run of blocks was never fetched ahead. The compiler now checks that offset.
The count cannot see any of this: it guards against more work, and a change of layout must be timed.

## Not done

- **Followers that keep the log undecoded.** Both followers together take 510 instructions. But each input is logged as its difference from the last, so a follower that skipped some could not read the next.
  That needs another format, and a takeover would have more to do.
- **One fast path through checker and meter.** They take 590 and 460. Both are many small checks, none over 60 instructions, and a second copy of them for the common case is a second place for a check to be missing.
- **Why a generator that drives real relays sends inputs late.** We did not look.

## Direct capacity

Two causes of the fall were known. Moving a worker's heap to huge pages took 10 to 18 ms at a time on the worker's own core, and an input cost 0.97, 1.05, 1.02 and 0.95 times as much without them. That is gone.

A server's other threads took 2 to 4% of a worker's core. A server with `cores` now keeps them on its remaining cores, if it has one for each eight workers. The lab still confines a whole server to its workers' cores,
since a figure for each core must count all the work. So this helps a real deployment, and not that figure.

The largest of those threads were the API's, and their work was the lab's own. Each generator reads 20 players a second, and all reads went to the first server. In one trial of four servers, its API took 5.6% of its core,
the journal 1.3%, the coordinator 1.1% and the watchdog 0.5%. It used 9.0 s of CPU where the others used 8.1 and 8.2, and capacity is judged at the worst server. A trial now sends the same reads to each server in turn,
while every shard is protected. We did not read less, or gather reads for longer, since either would weaken their check.

## A fleet's defaults

On 20 servers with 200,000 bundled players, the defaults had 98.89% of inputs on time, and three generator threads a machine in place of six had 99.77%. On six servers, a gather of 1,200 µs alone took
the late share from 1.3% to about 0.5%. With two relays a machine the relays were full (67% on time), and with three they were not (92%). Each is one run.
A fleet now gathers for 1,000 µs, starts a thread for each 2,200 bundled players, and has three relays a machine. These defaults have not been run on a fleet as such.
