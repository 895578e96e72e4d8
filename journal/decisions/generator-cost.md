# What the load costs

**The problem.** On [the fleet](fleet.md), generators and relays needed more machines than the servers. With real relays, a VM of 8 cores carried only 2,200 players.

Figures are CPU microseconds an input, from `perf record` over 3 s of a steady 9 s trial, on 16 cores of a 32-core Xeon VM whose other half was busy.

## Real relays

`trial --servers 3 --workers 1 --relays 3 --generators 4 --sessions 5000`. On loopback, three quarters of the time of relays and generators was the kernel's, and
flat: batches were already full, and no function stood out. So we took its IP stack out, with the AF_XDP endpoint that servers had. Three runs each, in turn:

| `--relay-io` | Relays | Generators | The kernel's part of both | On time |
| --- | --- | --- | --- | --- |
| `sockets` | 3.25, 3.36, 3.42 | 4.58, 4.74, 5.33 | 5.85, 6.19, 6.44 | 99.9%, 99.9%, 90.8% |
| `xdp`, as first built | 2.24, 2.26, 2.47 | 3.88, 3.72, 4.10 | 3.45, 3.46, 3.61 | 99.7%, 99.2%, 100% |

A veth has no zero-copy mode. The kernel still builds a buffer for each frame, copies it twice, and runs a soft interrupt for it.

- **Frames in order of address.** We gave each batch of frames back in reverse, so in time the ring was shuffled, and the kernel's walk through it missed the cache at every step.
  `xp_alloc` took 0.30 to 0.39 µs an input. Servers on AF_XDP had the same fault.
- **How many frames.** With 16,384, 4,096 and 1,024 an endpoint, both ends together took 6.55 and 5.77, 5.43 and 5.80, and 5.47 and 5.65. We took 8,192: a thread on a VM is often kept waiting.
- **A relay on the same core as its generator** did not help: 6.76 and 6.19, against 6.10 and 6.90 (4 of each, 4,000 sessions, 16,384 frames). We had guessed that frames
  crossing between cores were the cost.
- **The first kill of such a relay failed T1**, with 98.8% on time. The lab waited for the process to end before it told the generators, and closing AF_XDP sockets takes
  a tenth of a second. So the victims' first late inputs counted as healthy players'. It now tells them at once.
- **Shared memory between the two** would be cheaper than any of this. It was not built: the relay would no longer be the one that a studio runs.

With all that is on this page, against sockets before it, in turn:

| | Relays | Generators | On time |
| --- | --- | --- | --- |
| Before | 3.38, 2.68, 3.57 | 5.59, 4.37, 5.41 | 89.5%, 100%, 100% |
| After | 1.74, 1.62, 1.96 | 3.11, 2.65, 3.74 | 100%, 100%, 99.9% |

On six cores, with `--workers 2 --bundle-bytes 16000`, 2 relays and 4 generators now held 9,000 sessions (99.9%, 100% and 99.7% on time), and not 11,000 (88%).
Before, they held 4,500 (100% twice), and not 6,000 (8%) or 9,000 (0%); 3 of each had 64% and 100% at 5,000. None of this has been timed on the fleet's VMs.

## The generator itself

**The aim** was 1.3 µs for a bundled input, from about 2.2. **It is not met:** we are at about 1.8.

Runs in turn differed by a quarter, which hid every gain. So we ran the builds at the same time on the same cores, each a
`trial --bundled --servers 4 --workers 3 --generators 3 --sessions 3000`, and split the samples by program. That leaves out the kernel and libc, and sharing a core
makes everything dearer, so only the ratios count.

| Three runs | Generator | Server |
| --- | --- | --- |
| Before (`ee27b14`) | 2.17, 2.32, 2.17 | 3.16, 3.76, 3.72 |
| The client hashes only when it must, and boxes what only a login needs (`9629e0f`) | 1.96, 2.18, 2.02 | 3.19, 3.78, 3.70 |
| That, built by `cargo xtask tuned` | 1.80, 1.95, 1.80 | 2.79, 3.39, 3.31 |

That is 17% less. Alone, with 10,500 sessions and the kernel counted, the first took 1.93, 1.98 and 2.06, and the last 1.80, 1.77 and 2.21. Both missed T1 in the third run.

- **Digests on demand.** The client hashed the blocks of each step and each delta, before and after. It now keeps each block's hash, and renews it only when a digest is asked for.
  If a reply answers the newest input, both states are at hand, and it compares the blocks in which they can differ.
- **We had thought that the generator waited for memory.** So we spread its prefetches over the turn, eight lines at a time. That took 2.06, 2.33 and 2.39 against 2.06, 2.25 and 2.40 without,
  and was removed. What is left is mostly work: 0.5 µs in the game's two steps, bot and limits, 0.2 in the cipher, 0.15 in applying each delta twice, 0.15 in the relay, 0.2 in the kernel.
- **One codegen unit and fat LTO** gave 2.26 and 1.95 against 2.35 and 2.16, in turn. A profile gave 1.91 and 1.72, and does not slow every release build.
- **The first profile was of an overloaded generator.** Two threads that share the compiler's counters could not play 2,000 sessions. The task uses one.
- **Not done:** letting the checker reuse the client's step, or trust the footprint. Either would save a good part of the rest, and make it a weaker check.
