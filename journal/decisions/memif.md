# Frames through shared memory

A direct input cost a worker about 2.7 µs on AF_XDP, and over half of that was the kernel's work for veth. So no machine here could show the server of 50,000 players that the project aims at.
[memif](../../docs/memif.md) carries the same frames through shared memory, as DPDK and VPP do. It is no network card.
