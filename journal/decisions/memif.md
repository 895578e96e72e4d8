# Frames through shared memory

A direct input cost a worker about 2.7 µs on AF_XDP, and over half of that was the kernel's work for veth. So no machine at hand could show the server of 50,000 players that the project aims at.
[memif](../../docs/operate/memif.md) carries the same frames through shared memory, as DPDK and VPP do. **It is no network card,** and no figure here includes one.

Twelve servers then held twice the sessions that they did on AF_XDP: 4,077 a core through a kill, against 2,063. With DPDK between and its cores counted, they hold 3,323.
The goal of 6,000 is missed. The takeover sets the limit now, and not the frames. [The report](../../reports/memif.md) has every run.

## Why not cheaper veth

A bare echo, with 6,000 sessions on two workers of a busy Xeon VM:

| | Worker, µs an echo | |
| --- | --- | --- |
| AF_XDP on veth | 1.45, 1.62, 1.59 | |
| A larger budget for sending (`7b2e523d`, taken out by `1b133469`) | 1.48, 1.45, 1.35 | Perhaps 0.1 µs |
| Busy polling (the same commits) | 2.36, 2.31, 2.30 | Only 37% were on time |
| NAPI deferred by 50 µs | 1.48, 1.46, 1.48 | The generators cost more |
| Threaded NAPI | 0.95, 1.05, 1.11 | It leaves out the kernel's threads |
| memif | 0.24, 0.23, 0.20 | |

## Why not a crate

crates.io has no `memif`, and our searches of the documentation found only libmemif, which is in C and which Debian 12 does not package. A binding of that exists on GitHub, as a `-sys` crate of two files.
It would bring a C build and an event loop of its own, for a protocol of eight messages. `vm-memory` would replace only the 60 lines of `sys/shared.rs`. So we wrote the protocol, and test it against DPDK.

## What each change gained

A prototype (`3c10bf7a` to `5f61c5cc`) put each change behind a switch. These had 20,000 sessions on four workers. A figure is the worker's time divided by the game's own, which cancels most noise.
The gain is the fall in that change's own functions. `1d2b9f98` deleted the switches, and the changes that lost.

| Change | Added alone | Removed from all | Gain, ns an input | Kept |
| --- | --- | --- | --- | --- |
| None, and all | 7.04, 6.78, 6.95 | 5.27, 5.67, 5.33 | 280 | |
| Payloads packed end to end, as one batch (`62dad39f`) | 6.57, 6.43, 6.47 | 6.17, 6.26, 6.31 | 110 | Yes, on AF_XDP too |
| Buffers of 128 bytes, not 2 KiB | 6.86, 6.79, 7.19 | 5.79, 5.75, 5.58 | 70 | Always for replies, and as a setting for inputs |
| No look-up while there is one next hop (`785bf203`) | 7.02, 6.71, 6.87 | 5.59, 5.76, 5.54 | 50 | Replaced by the gateway, and gone from AF_XDP |
| 1,024 frames a pass, not 512 | 7.03, 7.22, 6.96 | 5.51, 5.81, 5.62 | 30 | Yes |
| Replies straight into the ring (`6306e076`) | 6.86, 6.96, 6.97 | 5.45, 5.56, 5.43 | 13 | No |
| Parsing in place (`3b90f4d7`) | 7.29, 7.26, 6.90 | 5.44, 5.83, 5.38 | 7 | No |
| Steering by port (`e8d2d1f1`), with six workers | | | 45 | No: it needs rules in the card, and a setting that must agree with them |

The two smallest were within the noise, so we timed them again where they would show most: a bare echo of 50,000 sessions on one worker. The runs were in turn, on four cores of a busy EPYC VM.

| | Worker, ns an echo |
| --- | --- |
| The prototype, with every change | 90, 80, 80 |
| Without replies straight into the ring | 80, 80, 80 |
| Without parsing in place | 80, 100, 90 |
| With buffers of 2 KiB both ways | 140, 120, 190 |
| As kept: both of those gone, every frame copied out first, and a UDP checksum | 113, 116, 123 |
| The same, with buffers of 2 KiB for inputs | 166, 143, 162 |

So the product costs about 35 ns more than the prototype, which is 3% of an input. We did not time the copy and the checksum apart. A ring that one worker owns could not be replaced at a reconnection without a lock,
and a parser cannot soundly be shown memory that the peer may be changing.

**The single next hop was wrong.** It sent to a peer that had never been heard from by way of whichever device had spoken first. A new leader does speak first, to every player that it inherits.
On AF_XDP the kernel knows the right way, so each peer's hop is learnt again. On memif no kernel does. There a configured gateway takes everything, which needs no look-up either, and no datagram can redirect it.

**Small buffers cannot be the default for inputs.** By its source, DPDK copies a whole frame into a buffer without reading the size that was offered, unless its own `bsize` is small too.
So `memif.buffer_bytes` is 2048, and the guide and the lab set both to 128. For replies the server chooses the buffer after it knows the length, so each slot has a small one and a large one.

## The peer may do anything to the memory

The prototype made ordinary slices of shared memory, and panicked on a bad descriptor. Now `sys/shared.rs` shows the memory only as atomics, with three `unsafe` blocks, and the rings are safe code.

| The peer | Then |
| --- | --- |
| Changes a frame while it is read | It was copied out first, so every check and every use see the same bytes |
| Changes a descriptor | It is read once. A server takes only the length and the flags from it |
| Shrinks a region, which would raise SIGBUS | A server seals its own memory. The lab's listener maps only memory that is sealed |
| Moves a counter too far | What was in the ring is dropped and counted, and the ring goes on from there |
| Makes an eventfd block | Nobody reads one: epoll reports its edges. **A write can still block,** if the peer also fills the counter on purpose. We left that, since such a peer can drop every frame anyway |
| Lives on after its connection has ended | Each connection has new memory |

libFuzzer ran the target `memif` 1,018,459 times in ten minutes, with overflow checks and no sanitizer, and reached 777 edges. It found nothing in the product.
An earlier run failed once, because the target's own `recvmsg` gave up at libFuzzer's alarm. A model that wrote none of it has since [reviewed it](memif-review.md).

## Whether the link works

A connected socket proves little: the data plane may be stopped, or forward nothing. So the link counts as up only while the gateway answers ARP through it.

The server does not wait for its link, because it can follow without one. The node is not told either: its players turn to the followers, and it steps aside as any server that is cut off from them does.
With 300 players and a Linux router behind `dpdk-testpmd`, killing that for 3 s paused them for 242 ms, and dropped no input. But a server whose link stays down is given shards again after each probation, at the cost of such a pause.
Telling the node would end that, and is not done.

`dpdk-testpmd` 22.11 crashed at 3 of 100 kills of a server while it shared its core with a busy process, and at none of 60 otherwise. By its source, it unmaps the memory while another thread may be polling it.
One of them serves all of the lab's servers, so a killed server stays frozen behind it, and is not ended.

## One full server

`cargo xtask trials full-server` puts the whole crowd on one server of nine workers. Balance would spread it, so `node.balances_players` is off there. That layout flatters the first server, which follows nobody's players.

**It fails, three times of three, at the kill.** At `7f1e40c1` the 50,000 were 99.96 to 99.99% on time for two minutes. But the kill paused them for 916 to 1,036 ms, against a goal of 600, and once it dropped 93,561 inputs.
We have not traced those drops. The prototype showed the same, once in three runs. One guess is the rings: 8,192 frames last a busy heir about 10 ms, where a socket's queue lasts most of a second.

### Where the time goes

This is the middle of the three runs by share on time, on 32 EPYC cores that ran nothing else. The other two differ little.

| An input's stages | p50, ms | p99, ms |
| --- | --- | --- |
| Waiting for its generator, and being sent | 0.25 and 0.34 | 0.83 and 1.09 |
| In rings and trays, both ways. A frame has no time of arrival, so this includes its wait for a pass | 1.16 | 3.68 |
| The rest of the leader's pass | 0.83 | 1.41 |
| To a follower and back | 0.19 | 1.10 |
| The ack's wait for the leader's next pass | 0.42 | 1.12 |
| The rest of that pass, until the reply leaves | 0.85 | 1.56 |
| **All** | **4.19** | **7.07** |

| Workers' time | Computing | Kernel | Disk | Waiting for a core | Idle | An input, µs |
| --- | --- | --- | --- | --- | --- | --- |
| The full server, nine workers | 68% | 6% | 0 | 2% | 25% | 1.3 |
| The two heirs, twelve workers | 15% | 7% | 0 | 3% | 76% | 0.5 |

The least that a leader could need is about 0.37 µs an input: 0.06 for the prototype's bare echo, and 0.31 for a replay of the leader's bare work. Those two were timed on a Xeon. The leader is at about three and a half times that.
In a profile of two servers with 10,000 sessions, frames took a tenth of a worker's time. Up to three points of that were the iterators between the inbox and the node, which are not inlined. The rest is the node's and the game's.

Of the few late inputs, half were late by their generator, a quarter by their client, and a seventh each in the rings and behind the worker. They came in one to four bad seconds a run.
So a typical input mostly waits for passes to end, and the long tail is the takeover.
