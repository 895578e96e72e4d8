# The leader's path, in stages

**The problem.** At `087c4b6` a server spent several times as long on a bundled input as the game's step needs. This entry is about the order of a
worker's work, the cipher and memory. The packets' formats and the log's changed at the same time, and have entries of their own.

## How it was measured

Everything here is from one 32-core EPYC (Zen 5) virtual machine whose other cores were compiling, with a load of 70 to 190. The same binary took from
640 to 1,450 ns an input within a minute, so **trials in turn could not rank two variants**, and our first few said nothing.

What did work was a throwaway replay. It ran three workers and 18,000 real clients in memory, recorded all that one worker received, and played that to
a fresh worker alone: 5,918 sessions led, twice as many followed, a pass every millisecond, no kernel. The variant changed every ten passes *within* a
replay, so all met the same noise. The figures are the median nanoseconds an input over the passes. They are from before the new packets and the new log.

## The profile that we began with

`perf record` on the servers of `trial --bundled --servers 4 --workers 1`, with 12,000 sessions of `steady`, at `087c4b6`:

| Where | Share |
| --- | --- |
| The kernel; two thirds of it `sendmmsg`, which on loopback includes delivery | 30% |
| The loop over a bundle's packets, with all that is inlined there | 19% |
| The cipher | 8% |
| `memmove`, part of it called by the cipher | 7% |
| Making the reply | 5% |

With 20,000 offered, the game's own functions had 12%, and the hottest source lines in the loop were the *prefetches* themselves.

## Fetching in groups

A worker now takes up to 256 packets at once, from any number of bundles and datagrams. It finds their slots, fetches the heads of eight sessions, then the
footprints of their states, and then opens, steps, logs and answers those eight while the next heads arrive.

| Three replays, with huge pages asked for | ns an input |
| --- | --- |
| No prefetching | 1,657, 1,832, 1,806 |
| Groups of 1, which is much like the old look two packets ahead | 1,037, 1,180, 1,158 |
| Groups of 4 | 937, 1,094, 971 |
| Groups of 16 | 956, 1,109, 1,004 |
| Groups of 32 | 1,009, 1,121, 986 |
| Groups of 16, into the first cache instead of the second | 923, 1,075, 952 |

We took 8, and the first cache. The latter won in all ten replays that compared it, by 8 to 86 ns. It was not tried on a Xeon.

**A wrong turn:** the first version was a rolling pipeline, with each stage four packets ahead of the next. One prefetch instruction then had 5.6% of all
samples. Our reading is that a prefetch which misses the TLB holds up what is behind it, so that only prefetches side by side wait together.

Opening and sealing are not stages of their own. That pays only with several packets in one register, and needs each packet's key and nonce before the
packet ahead of it has been handled. Sessions are still one allocation each, and not a flat array: huge pages go at the same misses with less code.

## The cipher

The `aegis` crate does choose AES-NI at run time, so nothing was wrong with its build. But it pads each partial block through `memset` and `memcpy`,
and our packets are nearly all partial blocks. It has no call for a batch, and its wider variants are different ciphers, made for long messages.

| Four replays | ns an input |
| --- | --- |
| The library | 1,137, 993, 912, 1,023 |
| Our own on AES-NI, with masks for the padding, up to 256 bytes | 1,031, 878, 784, 935 |
| Our own on VAES, two of the state's blocks to a register, up to 256 bytes | 994, 882, 752, 913 |
| The same, at every length (**kept**) | 976, 855, 725, 898 |

That is about 150 ns, which we thought worth 130 lines of cipher. It is one packet at a time, so no caller changed, and clients and relays gain too.
It has no `unsafe`: the `archmage` crate turns a check of the processor into a token that permits the call. Any other processor uses the library.
A test compares the two for every header up to 70 bytes with every body up to 260, and another flips every bit of the shorter packets. Nobody else has reviewed it.

**Bundles are still encrypted.** AEGIS runs the same rounds over bytes that it only authenticates, so leaving them readable would save an XOR and a store,
and would show the connection IDs.

## Huge pages

This was [taken out again](input-cost.md#direct-capacity): a move could stop a worker for 18 ms.

[footprint.md](footprint.md) found a tenth to gain from mimalloc, at two thirds more memory. It would also break S12: a looping call is abandoned only outside
the C library, so that it is never left from the middle of `malloc`. Instead a background thread asks the kernel to move the threads' heaps to huge pages
(`MADV_COLLAPSE`, Linux 6.1), every two seconds. Trimming the heap splits those pages again, so the heap is now trimmed only when over a third of it is free.

The evidence is thinner than for the rest, since pages cannot change within a replay. In the two processes that began with small pages, the next replay, with huge
ones, took 1,149 against 1,815 ns and 956 against 1,134. In a trial, the loop over the packets went from 3.6 times the time of the game's two largest functions to 2.6.

Moving one page took 1.8 ms at the median and 7.9 at worst, and the worker may wait for that long. So the thread rests ten times as long after each, and moves about
100 MB a second. After a crowd has joined, a large server therefore needs some seconds to settle.

## Checkpoints

A checkpoint copied a whole shard in one pass: 5 MB for a leader of 4,000 sessions, and more for a follower, with its deferred inputs. It is now written over
16 passes, and a session that is about to change is written first, so the result is still the shard at one position of its log. The disk's batch takes over the
buffer instead of copying it. Meanwhile that shard's log is not given to the disk, so the disk can trail by those passes and one more lazy write.

With `saved = disk`, replies would wait for that, so there **a checkpoint still takes one pass**. Curing that needs a journal that can hold a checkpoint of an earlier position.
With a checkpoint every 400 ms instead of every 25 s, 600 seeds of the simulator passed. The stall itself was not timed, before or after.

## Smaller things, not measured apart

- A pass's replies wait as one group, with one entry in the histogram and one copy to the outbox.
- A sweep fetches sessions twelve slots ahead.
- The guard's note of an input had a division in it, in an iterator that was not inlined: 0.9% of the samples.

## Where it stands: the aim of 40% is missed

The same trial of 12,000 sessions, two runs each in turn, with the new packets and the new log as well. Other programs shared the cores, so the times are high for both.

| | `087c4b6` | `12cf361` |
| --- | --- | --- |
| The servers' CPU for an input, ns | 2,771, 2,725 | 2,517, 2,260 |
| All samples, as a multiple of the game's own functions | 10.8, 10.6 | 9.6, 7.6 |
| Of which the kernel | 3.2, 3.1 | 2.2, 2.1 |
| Resident memory of the four servers, MB, in the highest second | 192, 191 | 256, 306 |

That is 83% to 91% of the old cost. Some of what the stages and the cipher saved is now spent on coding smaller replies and a smaller log. In the last of those profiles
the kernel had about a quarter, the game 13%, the rest of the loop over the packets 11%, the cipher 7%, and packing and unpacking the log's entries 7%.
We did not find out how much of the added memory is huge pages, and how much the followers' longer runs of deferred inputs. All of this wants repeating on a quiet machine.

The encoder of steps once had 11% by itself. It was not inlined into the server, so it did not know the state's length, and compared each block through `memcpy`. It now has 4%.

## Left alone

- **The kernel.** With bundles of 1,472 bytes it is the largest item. UDP segmentation offload needs datagrams of equal length, so bundles would have to be padded.
- Four packets to a 512-bit register. Sealing and opening are now about 7%, so this could save 5% at most.
