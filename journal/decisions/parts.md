# Packets of 1,200 bytes

## The problem

[Players behind an MTU of 1,280 were locked out](../bugs/small-mtu.md). A state may have 1,216 bytes, and its marks over 200 more, so no layout makes a whole one fit.
We took QUIC's limit of 1,200 bytes of payload. It leaves 32 bytes to spare at 1,280 over IPv6, and networks have had to pass it since QUIC spread.

Four things were too large: a whole state (up to 1,440), a delta nearly as long as its state, a full view (1,400, and 1,280 at the default range), and an Input after an outage (1,232).

## A large State

None of the options but the last was built. Their figures are from counting bytes.

| Option | Why not |
| --- | --- |
| Clear don't-fragment | IPv6 routers never fragment, many NATs drop fragments, and AF_XDP would have to fragment by hand |
| Discover each path's MTU | A timer and a state for each session, and a small path would still need parts |
| Send the marks in packets of their own | A state of 1,200 bytes is still 1,230 |
| Compress the state | No bound: the heavy game's state is noise |
| Cut the sealed packet, and send the pieces bare | The cheapest, but anyone on the path can spoil a State by forging a piece, and make the client hold it |
| Cut the body, and seal each piece | It saves 19 bytes of about 1,300. But the writers of both headers, and every reader, must then know of pieces |
| Pieces named by tick, to be joined across replies | It survives more loss. But it helps only while the tick stands still, and the marks and the account differ between replies |
| **Seal as usual, cut in half, and seal each half** | Chosen |

The chosen one is a layer under the State. The writers of States are unchanged, and a client hands the joined packet to the code that it has anyway.
Relays, carriers and the checker go by `Kind::of`, for which a Part is a State, so a Part goes only where a State may: never to an address that has not been validated.

- **Nonces.** A reply draws a number even if its header is short. Its Parts take that number, with the kinds 15 and 16, and the kind is in the nonce. The simulator watches each kind's numbers.
- **Memory.** A client keeps the 8 newest lone halves, which is under 6 KB from an honest server and under 10 KB from any. One would do for a link that keeps order. Servers keep nothing, since no client's packet is cut.
- **Loss.** No Part is sent again. The next Input draws a new State, within 40 ms. With 30% lost, 49% of States in Parts arrive where 70% of whole ones would, which costs a login about 25 ms more.
  A link that loses exactly every second packet would pass none, if nothing else were sent. We know of no such link.
- **Equal halves,** and not 1,200 and a rest: each then fits a WebTransport datagram, so a browser's whole states need no stream.

`node.replies = "whole"` now takes two datagrams an input for a state like Skyreach's. It is there for comparisons, and figures taken with it are not comparable across this change.

## A C game's state

The host pads it to 1,216 bytes. Cutting replies to `layout().state` was the obvious cure. But a game that writes beyond its size, or an imported state with dirty padding, would then fail every digest for good,
and the length would stop being a constant for deltas. So a whole state travels without its trailing zeros, for every game. That is never more than its own size, and needs nothing of the game.

## Views

A neighbour took 8 + 8 bytes, a varint tick of up to 5 and three varint offsets of up to 4 each. Showing fewer than 40 would have changed what games see, and Parts would have doubled a view's losses.
The range is at most 990 m, so an offset fits 21 bits, and three fit a `u64`. With a `u32` tick a neighbour has 28 bytes, and the largest view 80 + 40 × 28, which is exactly 1,200.
A neighbour within 8 m, and in its first six hours of play, costs 3 bytes more than before.

## Bundles and peers

The default MTU is 1,460 for both, and a bundle leaves room for IPv6's header: 1,412 bytes, from 1,472. Peers' datagrams were 1,400, which already fitted 1,460 bare. They are now 1,360, and so keep their room for an overlay.

## Older clients

An older client cannot read a Part, so the protocol is 6. Serving 5 as well would have kept the fault for its players, and a second form of every reply. A Join keeps its size and its first fields, so
a client of 5 gets the StatelessReject that it knows. That left nobody for [carrying without being asked](../bugs/uncarried-minority.md), which was deleted with protocol 4.

### What the older clients' tests found

Some of their tests were kept and given the real client, which failed one: after the way up to its carrier was cut, it played on Probes alone, at four or five states a second, for all 6 s of the test.
Its Probes reached the leader, whose Notice of a burst then took the timer that the challenge needed. Older clients had a rule of their own against this, so nobody had looked.
The Notice has since been given its own timer, for the sake of relays, and the test passes.

## What an ordinary reply costs

Its bytes are the same. These are instructions for each input, counted by callgrind in `input_cost`, in the dev profile and once each. Release builds were not counted.

| | Sealing a reply | All of the servers | The generator |
| --- | --- | --- | --- |
| Before | 485 | 8,763 | 13,184 |
| First try: the writer cuts a large State, and returns the second Part | 543 | 8,811 | 13,251 |
| Chosen: every reply is sealed in place, and a large, carried or last one is taken back | 466 | 8,736 | 13,243 |

We guessed that the first try would cost two instructions. The second form leaves one place that writes a reply, so the compiler inlines it. The last row's totals include other changes of the same hour.
Of the generator's rise, 44 came from a wrapper that asserted the limit around `poll_transmit`. The assertion has since moved into the writers of Inputs, and that was not counted again.

## Runs

`trial SCENARIO --mtu 1280 --saved SAVED --sessions 200 --no-pin`, at full rigour, once each, with `fc402fd5` in the dev profile. Four servers and the generator shared five cores, and other builds shared the disk.
No run had a violation or a datagram that was too large, and in each all 200 joined and were read back. **Nine of the twelve passed.**

| Game | Scenario | Saved | On time | Pause across the kill | Result |
| --- | --- | --- | --- | --- | --- |
| Skyreach | `home-networks` | memory | 99.94% | 396 ms | Passed |
| Skyreach | `home-networks` | disk | 93.50% | 490 ms | **Failed** T1, T4 and T3's share on time |
| Skyreach | `teleport` | memory | 100% | 247 ms | Passed |
| Skyreach | `teleport` | disk | 99.92% | 254 ms | Passed |
| Skyreach | `kill` | memory | 100% | 252 ms | Passed |
| Skyreach | `kill` | disk | 99.99% | 255 ms | Passed |
| Heavy | `home-networks` | memory | 97.08% | 887 ms | **Failed** the same, and a player whom no fault hit paused 2,001 ms |
| Heavy | `home-networks` | disk | 97.01% | 1,469 ms | **Failed** T1, T4 and T3's share on time |
| Heavy | `teleport` | memory | 100% | 248 ms | Passed |
| Heavy | `teleport` | disk | 99.80% | 245 ms | Passed |
| Heavy | `kill` | memory | 100% | 249 ms | Passed |
| Heavy | `kill` | disk | 100% | 244 ms | Passed |

The heavy game's two failures are [an older bug](../bugs/large-inputs-on-poor-links.md), which `f130a716` has with no limit on the MTU.
In Skyreach's, players on cable were as late as those on mobile links, which points to the shared disk's syncs. With the disks in memory (`TMPDIR=/dev/shm`) it passed, with 99.95%. It was not run on an idle disk.

The reproduction with a C game behind a real router at 1,280 now passes, with no datagram too large. So did 3,000 fresh seeds of the simulator, from 7,200,000, whose network checks the limit both ways.

### Again, with trains

The twelve trials ran on `4f40b203` in the dev profile, six at a time, each on four cores and all on one disk. **Eleven passed.** The heavy game's `home-networks` had 99.6% on time with either meaning of `saved`, and Skyreach's 99.97%.
The heavy game's `teleport` with `saved = "disk"` failed T4, with 96.8%.
Alone on the machine and its disk, it passed three runs of three, each with 100% on time.
