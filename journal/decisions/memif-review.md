# A review of memif

Only its author had read memif's `unsafe`. A model that wrote none of it read `sys/shared.rs`, `sys/ring.rs` and all of `memif/`, against a peer that writes anything into the shared memory at any time, shrinks it, or misuses a descriptor that it was given.
A server is always memif's client. The listener's code runs only in the lab.

## Found and mended

**The data plane could hang a worker for ever.** A worker wakes it by writing to an eventfd, which was made non-blocking. But that flag belongs to the open file, which both processes share, and so does the count.
A peer that clears the flag and fills the count blocks the next write, while the worker holds the queue's lock.

| Option | |
| --- | --- |
| Poll before each write | The peer can win the race |
| The link's thread empties the count | The same, and the worker stalls for a tick |
| A thread that only rings | Each bad connection strands one |
| **A pipe, of which the peer gets the reading end** | Each end has its own flags, and a reader sees eight bytes for each ring, as from an eventfd. Chosen |

Rings no longer add up to one, so a peer that sleeps may wake more often. DPDK polls, and passes its tests with this. VPP is untried. Our own listener now empties the pipe before it waits.

**The listener could be given SIGBUS.** No seal stops a peer from punching a hole in the memory. An ordinary page comes back as zeros, but there may be no huge page left. Only tmpfs is mapped now. The test shows the refusal, and not the signal.

## Read and found sound

| The peer | Why it does no harm |
| --- | --- |
| Shrinks the file | The client seals it before sending it. The listener checks the seal first and the length second |
| Changes a descriptor after it was checked | Each is loaded once, into a copy. The client takes only the length and the flags from it |
| Changes a frame while it is parsed | The frame has been copied out by then |
| Gives a wild region, offset or length | `words_at` slices with `get`, in `usize` |
| Chains buffers without end | A frame's room only shrinks from 2,048 bytes, and a batch has a limit |
| Moves a counter anywhere | Slots are masked. A jump costs one rewrite of the ring's descriptors in each pass |
| Keeps the old memory after a reconnection | Each connection has its own, and its rings keep it mapped |
| Floods with frames or ARP | Each loop has a bound, and the locks are always taken inward first |

## What remains

- Atomics of 16 and of 64 bits may overlap, which Rust leaves undefined if two threads race. Only a listener can be led to that, by a buffer laid over a header.
- A listener shares its bells' flags with its client, so a client can block it.
- ARP proves only the first outward queue. If the data plane neglects another, the server learns of it only from its carried players.
