# Making the kernel cheaper per datagram

A session is 100 datagrams a second each way, and the kernel's share costs more than all of ours.
So before anything was built on sockets, we looked for what makes them cheaper.

All figures are from a shared 32-core Xeon VM, on loopback, with builds running on other cores.
Identical runs differed by up to 1.7×, so variants were run in turn, and every run is listed.

## Is our echo a fair floor?

Against a separate C echo (`recvmmsg`, `sendmmsg`, the same sizes), 6 worker and 6 generator cores,
12,000 sessions with an address each, 48 bytes up and 96 down, 2 s:

    cargo run --release -p surefoot-testbed --example echo -- --workers 6 --generators 6 --seconds 2 12000

| | Worker CPU an echo, µs | p99, ms |
| --- | --- | --- |
| C, each generator talking to one worker | 2.94, 2.75, 3.00 | 1.4, 1.4, 12.4 |
| ours, changed to pair them likewise | 2.68, 2.75, 3.42 | 1.8, 1.8, 18.1 |
| ours, every generator to every worker | 2.89, 2.74, 4.55 | 1.8, 1.8, 169 |
| the same with `--dont-fragment` | 2.58, 2.62, 3.51 | 1.8, 1.8, 8.7 |

The third round met a busy machine. The two programs agree. We keep every-to-every, because real
clients do not sort themselves by worker. It is the dearer shape: several cores then queue to one
socket, and `__udp_enqueue_schedule_skb` tops the profile.

The floor is about **2,000 sessions a core**. With `--dont-fragment`, 12,000 sessions on six cores
were at least 99% on time in 4 runs of 5 (the miss, 98.4%, ran under the profiler). 15,000 never
were: 96.9% once, and 63 to 65% three times on a busier machine.

## Options and flags

A throwaway C loop on one core sent 64 datagrams and received them. Nanoseconds for one send plus
one receive, median of 21 rounds taken in turn. The best rounds were within 2% of the medians; the
first five rows each had a worst round near 2,100.

| 96 bytes | ns | |
| --- | --- | --- |
| plain | 1,311 | |
| don't fragment (`IP_PMTUDISC_PROBE`), so no IP ID is drawn | 1,263 | **kept** |
| and no checksum (`SO_NO_CHECK`) | 1,259 | no gain on loopback |
| and `MSG_DONTROUTE` | 1,261 | no gain: the route is looked up all the same |
| and `MSG_CONFIRM` | 1,264 | no gain |
| and a connected socket, whose route is cached | 1,161 | needs a socket for each client, and so no batches |
| and a source address for each (`IP_PKTINFO`) | 1,327 | 64 ns buys the generator an address for each client |

We had hoped for more from flags. Only don't-fragment pays: 4% here, 4 to 11% in the two quiet
rounds above. It is an option, not the default, because it turns a datagram that is too large for
the link into an error. That suits a players' port, and not a peer link on an unknown network.

| 22,400 bytes to one peer | ns per 1,400 bytes |
| --- | --- |
| 16 datagrams | 1,377 |
| segmented by the kernel (`UDP_SEGMENT`) | 650 |
| and received whole (`UDP_GRO`) | 190 |
| one large datagram | 188 |

Segmentation needs a run of equal datagrams to one address, so it does nothing for players. For
peers and relays, one large datagram gets the same gain with no code, where the MTU allows; so an
endpoint takes up to 65,000 bytes. We did not build segmentation. It is the next thing to try if
long runs to one peer at MTU 1,500 show in a profile.

## How long to nap

A busy worker sleeps on a timer, so that no sender has to wake it. The same runs, with `--dont-fragment`:

| `--nap-us` | Worker CPU an echo, µs | p50, ms |
| --- | --- | --- |
| 50 | 3.40, 3.44, 4.18 | 0.4, 0.4, 0.6 |
| 500 | 2.58, 2.62, 3.51 | 1.1, 1.1, 1.2 |
| 2,000 | 2.65, 2.75, 3.82 | 3.3, 3.3, 3.1 |

By 500 µs the batches are full, and a longer nap only adds delay.

## The interface

The caller owns the `Inbox`, and the endpoint fills it. Lending out the endpoint's own buffers
would save AF_XDP one small copy, but then a worker could not send while it reads, and memory that
the kernel writes would be visible outside `sys`. All user-space copying together was under 1% of
the AF_XDP echo's busy time.
