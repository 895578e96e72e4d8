# AF_XDP, and a network to test it on

Fifty thousand sessions on 16 cores leave 3.2 µs for each input, and sockets use about 3 by
themselves ([sockets.md](sockets.md)). So the kernel's IP stack has to go.

Figures are from a shared 32-core Xeon VM, on veth, in copy mode, where the sender's core also does
the receiver's interrupt work. They are not NIC figures. Unless said otherwise: 6 worker and 6
generator cores, 48 bytes up and 96 down, 18,750 sessions (the goal's 3,125 a core):

    cargo run --release -p surefoot-testbed --example echo -- --xdp --servers 3 --workers 2 --generators 6 18750

## Getting a frame to the right worker

A real NIC steers by port. A veth cannot: a frame sent on queue *n* arrives on queue *n*, and an
AF_XDP socket sends on one queue only. Yet after a kill, a client must reach any worker of any server.

| Option | Worker CPU an echo, µs | |
| --- | --- | --- |
| Tie each generator thread to one worker | 1.26, 1.29, 1.44, 1.29, 1.55 | The cheapest, but clients would have to change threads with their owner |
| **A queue for each pair of generator and worker** | 1.48, 1.43, 1.49, 1.62, 1.46 | Chosen: one hop, and one writer to each ring |
| Let frames land anywhere, and the kernel sort them | 4.27, 4.47 with all misdirected, against 1.90, 1.95 (both at 6,000 sessions) | Worse than sockets. Kept only as the safety net |
| A switch: a second XDP program between them | not built | A second hop for every frame, and a redirect picks its queue by CPU, so each worker would need its own device |

So a worker reads several queues, not one. That needed no special case: the redirect table has a
slot for each queue and port, and an empty slot passes the frame to the kernel. On a NIC with as many
queues as workers, each has one socket.

## Smaller rings are faster

We began with generous rings, thinking that spare frames were free. The profile was led by
`page_frag_free` and `xp_alloc`, which do next to nothing, so we suspected cache misses: the kernel
goes through every frame of a ring in turn. Five rounds of 1 s, taken in turn:

| Change | Worker CPU an echo, µs | Median |
| --- | --- | --- |
| 12,288 receive frames a worker | 1.48, 1.43, 1.49, 1.62, 1.46 | 1.48 |
| 3,072 | 1.31, 1.29, 1.40, 1.29, 1.32 | 1.31 |
| 1,536 | 1.23, 1.22, 1.25, 1.18, 1.34 | 1.23 |
| 12,288, without prefetching each frame | 1.46, 1.43, 1.66, 1.44, 1.66 | 1.46 |
| 12,288, pushing read frames out of our cache (`cldemote`) | 1.38, 1.61, 1.53, 1.42, 1.54 | 1.53 |

An earlier, noisier set of three rounds had 1.52 to 2.03 for the large rings and 1.57 to 1.66 for
the smallest. Neither cache trick showed a gain here, and both were removed (one came back: see below). We took 4,096 frames (rounded up
to a power of two for each queue): enough for every session's packet to arrive in the same
millisecond, or for a 13 ms stall. The smallest rings would survive neither.

## The floor

With those rings, while the machine was busy with builds (load average 13):

| Sessions on 6 + 6 cores | On time | p99, ms | Worker CPU an echo, µs |
| --- | --- | --- | --- |
| 18,750 | 100%, 100%, 100% | 2.1, 2.1, 2.1 | 1.76, 1.80, 1.84 |
| 30,000 | 87%, 96%, 97% | 120, 38, 36 | 1.66, 1.64, 1.64 |
| 36,000 | 82%, 84%, 50% | lost | 1.61, 1.63, 1.66 |
| sockets, 15,000, just after | 65%, 63%, 64% | 127, 255, 134 | 3.62, 3.75, 3.82 |

With the large rings, 24,000 were all on time in both runs. So the floor is about **4,000 sessions a
core**, twice that of sockets. Replies of 1,250 bytes cost 1.86 to 1.89 µs (large rings, quiet machine).

The full shape, 4 servers of 4 workers and 16 generators, has 512 sockets. Squeezed onto the same 12
cores it held 18,750 sessions in three runs of three, at 2.2 µs. It has not yet been timed on 32
cores of its own. At 1.3 to 1.8 µs of the 3.2, the goal is in reach only if everything else,
followers included, fits in about 1.5.

## Under the real server

3 servers of 1 worker, 4 generator cores, 4,500 sessions; `perf record` on the servers' cores, one run each, on a busy machine.

- The kernel takes 35 to 38% of a worker's time, the peers' socket included. Its largest entries are still `page_frag_free` and `xp_alloc`.
- In our own code, the largest was the first touch of each frame. Prefetching a batch as it is taken off the ring brought parsing and ring-reading
  from 2.8% of the samples to about 1.2%. That is too little for the echo's timings to have shown, and it costs one line, so it is back.
- **A kill made everyone late, by 45 ms, and by over 500 on a loaded machine.** It was the lab. It set `PATH` when it ran `nft`, which makes Rust
  `fork` where it would `posix_spawn`; a fork copies pinned frames at once, and the generators wait. Without it, the slowest input of the same
  trial took 6 to 7 ms. With the fork, 6 of 46 trial tests had failed on this path, at a load average of 170; without it, all passed, at 80.
- **Partitions from players** are made in the generators, since no filter sees these frames. An XDP program that drops them would
  cost every frame a look-up, and the server could not tell the difference.

## Smaller decisions, and what went wrong

- **The next hop** is learned from each peer's last frame, and the kernel sends to strangers. That
  replaces a copy of the routing and neighbour tables with one bounded map. It was [not enough](xdp-drivers.md).
- **A generator must not learn.** At first it did. A test had a server speak first, through the
  kernel; the frame came in on another worker's queue, the generator answered there, and the pair
  stayed on the slow path. A generator's table is now fixed.
- **No UDP checksums.** A kernel sender on a veth leaves them to hardware that is not there, so
  checking them would refuse ordinary clients. A test has 64 such clients answered.
- **Closing a socket takes about 20 ms.** Taking the full shape down took 11.7 s; closing each
  endpoint's sockets in parallel made it 1.2. Building it takes 0.7. A killed process cannot do
  that, so expect it to linger, and a restart waits up to 2 s for its interface.
- **Rings from the `xdp` crate; the program from text**, assembled by `rbpf` at start-up. `aya` loads
  object files, which would mean a BPF compiler or a binary in the repository, for 40 instructions.
  The price is four raw `bpf` calls in `sys`.

## Putting NAPI off

A bare echo over a veth went from 1,375 to 1,150 ns a frame when the receiving side's poll was put off by 50 µs (`gro_flush_timeout`, with `napi_defer_hard_irqs = 2`).
We switched that on and off within one trial, on both ends of every link, five times each for 0.8 s. These are the medians of CPU nanoseconds an input, on a machine whose cores were shared with compilers:

| Put off by | Relayed, 4,000 sessions: generators | relays | Direct, 6,000 sessions: generators | servers |
| --- | --- | --- | --- | --- |
| nothing | 5,483 | 3,913 | 4,323 | 5,689 |
| 50 µs | 5,613 | 4,165 | 4,606 | 5,499 |
| 100 µs | 5,849 | 4,215 | 4,687 | 5,791 |

Samples of one setting differed by up to a third, so a gain of a tenth could hide here. None showed, and the testbed does not set it. Our guess is that with a queue for each pair of threads,
few frames share a poll, while each timer is dear in a VM.

## Without steering rules

Most cloud NICs cannot steer by port. There, all but one in *workers* of the frames went through the kernel, which costs more than plain sockets.

| Option | Sockets | |
| --- | --- | --- |
| Every worker joins every queue, by `XDP_SHARED_UMEM`, and the kernel sorts | workers × queues | A draft. It cost no more CPU than steering (4.6 µs an input for both, against 6.1 unsteered). But see the time to end, below |
| A queue's worker passes others' frames on | one a queue | Each such frame waits for two passes, and a worker that hangs takes everybody's traffic with it. Not built |
| **Any worker sorts any queue, under a lock that nobody waits for** | one a queue | Chosen. A frame is copied into its owner's tray, so a worker that does not read keeps none of the kernel's frames |

From `kill -9` until the process has ended, for three servers of 8 workers on a busy machine:

| Sockets | As in | Seconds |
| --- | --- | --- |
| 128 | the old testbed with 16 generators, or the draft with 16 queues | 4.46, 4.35, 4.33 |
| 16 | this design, with 16 queues | 0.59, 0.57, 0.54 |
| 64 | this design, with 64 queues | 2.50, 2.28, 2.32 |

So a NIC that was left at 64 queues still outlasted the 2 s. The last close of each socket waits for an RCU grace period, and one task does them in turn.

| Option | |
| --- | --- |
| A thread with its own table of descriptors for each socket | The rings' mappings hold the sockets too, and the last thread to end undoes those. Not built |
| Hand the sockets to io_uring, or leave them in flight on a Unix socket | One kernel thread would close them, again in turn. Not built |
| Start on the kernel's socket, and take each queue as it comes free | A supervisor waits for the old process to end. Not built |
| `cat` as a child, with a socket as its output | The image has no other program |
| **A forked child for every eight sockets, which waits for the end of a pipe** | Chosen. It also replaced the threads that closed them at an orderly end |

With 64 queues, on a busy machine, the server took 2.13, 2.18 and 2.12 s to end. With the keepers it took 0.03, 0.06 and 0.03 s, and the last keeper 0.03, 0.06 and 0.27 s.

- **The rings are now ours.** The `xdp` crate keeps one list of free frames for both directions, so sending and sorting would have shared a lock, and a send holds it for a system call.
- **A worker sends on one queue,** not on the one that its peer came by. In the testbed that is one system call for a batch, where there was one for each generator. A steered NIC never had that cost,
  so any gain from it is the testbed's.
- **A frame that another worker has sorted wakes nobody.** So each worker has an eventfd, which is written only while it waits.
- **Next hops** were 4.6% of a worker's profile, nearly all of it cache misses in a table of 32-byte entries that was written for every frame. An entry now has 8 bytes, and is written only if it changes.
