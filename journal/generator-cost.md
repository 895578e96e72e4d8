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
