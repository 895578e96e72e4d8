# Relays

## The problem

The kernel charges for each datagram, and so do some networks: our test VMs carry about 80,000 a second, which is 800 direct players.
Putting many players' packets in one datagram is the way round both. But somebody still has to take each player's own datagram.

## Direct against relayed, by total cores

One 32-core VM, loopback, 12 cores for the run. The other 20 were saturated with other work (load average 44 to 106), so the shares on
time are poor and unsteady, and only the CPU columns deserve much trust. `scenarios/kill.toml` cut to 12 s with the kill at 8 s; 4 servers
of one worker; generators on the cores that were left. Every run is here.

```sh
taskset -c 20-31 surefoot-lab trial kill-12s.toml --sessions N [--relays R | --bundled [--bundle-bytes 60000]]
```

| Path | Sessions | Cores: servers, relays, generators | On time | Sent late | CPU µs an input: servers | relays | both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| direct | 4,000 | 4, 0, 8 | 98.86% | 0.7% | 6.7 | | 6.7 |
| direct | 4,000 | 4, 0, 8 | 69.2% | 17% | 7.2 | | 7.2 |
| direct | 6,000 | 4, 0, 8 | 15.7% | 17% | 6.2 | | 6.2 |
| relayed | 4,000 | 4, 3, 5 | 99.81% | 0.4% | 4.1 | 4.0 | 8.0 |
| relayed | 4,000 | 4, 3, 5 | 91.0% | 9% | 3.7 | 3.9 | 7.6 |
| relayed | 6,000 | 4, 4, 4 | 5.4% | 76% | collapsed | | |
| bundled | 4,000 | 4, 0, 8 | 99.96% | 0.6% | 4.0 | not run | |
| bundled | 4,000 | 4, 0, 8 | 99.84% | 0.3% | 4.2 | not run | |
| bundled | 6,000 | 4, 0, 8 | 99.58% (worst server 98.95%) | 0.8% | 3.3 | not run | |
| bundled | 8,000 | 4, 0, 8 | 93.1% | 0.6% | 3.4 | not run | |
| bundled, 60,000 bytes | 8,000 | 4, 0, 8 | 93.2% | 0.8% | 3.4 | not run | |
| bundled, under `perf` | 8,000 | 4, 0, 8 | 65.1% | 17% | 4.2 | not run | |
| bundled, each size once | 16,000 | 4, 0, 8 | under 0.1% | 63 to 80% | collapsed | | |

- **Relays take about 45% of the work off the servers, and add about 12% to the total.** At 4,000 sessions an input costs 6.7 to 7.2 µs
  direct, and 7.6 to 8.0 µs relayed. By provisioned cores it is worse: 7 for the same players, not 4. Relays earn their place where
  datagrams are the limit, or where their cores are easier to add than the servers'. They are no way to save cores.
- **We hoped for 10,000 bundled sessions a core, and got under 1,500** through a kill. With the datagrams gone, the kernel had about a
  tenth of the servers' cores in `perf`. The bundler's and unbundler's own functions had under 1%, and all encryption about 4%. The rest is
  mostly the game's step, which three replicas each run, and fetching and copying sessions.
- **Large bundles gained nothing here.** With 32 pairs of generator and worker, a millisecond gathers about 25 packets, and 1,472 bytes
  hold about 21 replies.
- **Far past capacity, throughput collapses** instead of levelling off: at 16,000, applied inputs fell from 940,000 a second to 65,000 in
  the worse run. Servers and generators were both behind, and we did not find out which dragged the other down. No run broke
  a safety promise.

The worst pause across a server's kill was 349 to 354 ms direct, 328 to 430 ms relayed and 320 to 338 ms bundled, at 4,000 sessions. When
one relay of three was killed instead, its 1,329 players paused for at most 141 ms, no input was dropped, and nobody else was disturbed.

**On a fleet, later,** the sums came closer. With AF_XDP towards the players and full bundles, at 140,000 sessions, an input cost the servers 1.5 µs and the relays 2.9: 4.4 in all.
Direct it is 4.8 on sockets and 3.4 on AF_XDP, on another kind of machine. So relays now cost about as much as they save, and by provisioned cores [still more](../../reports/many-machines.md#projected-1000000-players-on-20-servers): 1,210 against 880.

The choices below were reasoned, not measured against each other.

## How a relay learns the map

| Option | Why not |
| --- | --- |
| Read etcd | Relays sit in many places, near players. Each would need a route and a credential to the one service that names owners. |
| Stream it from the HTTP API | A second port to open to relays, with a second kind of credential. A connection to a dead server takes a timeout to notice, just when the map changes. |
| Workers push changes | They would keep subscriptions, and the worker that a relay listens to may be the one that died. |
| **Ask any worker, every 10 ms** | Chosen. |

A query holds 32 sums of versions, and travels in a bundle like a player's packet. Versions only rise, so any worker's answer can be merged,
and a lost one or a dead worker costs one turn. A map is far larger than a query, so a query must name the address that it comes from;
a copy sent from elsewhere draws only a correction. The price is 100 small queries a second from each relay thread, for the whole fleet.

## No handshake

A handshake for each pair of relay and worker would add a round trip to a failover, or thousands of idle links. Instead each sender draws
a random stream ID and counts from 0, which is all that the nonce needs. The header, the shape and the tag cost 35 bytes a bundle.

Without a handshake, a receiver that has never seen a stream, or has forgotten it after a minute, will open a recorded bundle once. We
accept that. The packets inside have their own protection against replay, so going up it equals replaying them one by one, and going
down the tickets must still be live.

## Four bytes a packet

21 bits of ticket and 11 of length. Three bytes would leave 13 bits for the ticket; varints would tie the size to a dense numbering.
Tickets drawn at random from two million are what makes an old one harmless: after a restart or an expiry it most likely names nobody.
If it names a stranger who has not been challenged, the state is dropped. At worst someone gets packets that they cannot open, until
the session moves or closes. A restarted relay also sends from a new port, so old replies do not even arrive.

## Who is a player

A relay has no key with which to tell a player from a forger. Least-recently-used eviction would let a flood push players out. So
it lets the servers decide: they send states only to validated addresses, and only a state promotes a ticket or renews it.

Our first plan sent every probe to all three replicas. But followers pass a probe on as a complaint against the owner, and a worker steps
aside if most of its players complain. A dead relay's players, probing through the others, could have driven healthy owners out. So only
an established player's probe goes to the followers.

## Backing off, and dropping

**Overload.** A relay's socket holds tens of thousands of packets, so a relay that could not keep up answered everyone late and gained nothing by it. Now it watches
whether its queue ever empties, as CoDel does. After 20 to 40 ms in which it has not, the relay drops what is waiting, for 10 ms at most. That spares it the replies, which are the dearer half.

- The patience is drawn at random. Players send on a fixed beat, and a fixed period could drop the same ones each time.
- The dropping is bounded, because a flood may arrive faster than it can be read. The relay would then never forward again.
- A smaller socket buffer would need no code, but would also lose packets whenever a VM paused a relay that had time to spare.

This is tested against a model of the queue (`standing_queue.rs`). What it gains in a real overload has not been measured.

**Map queries** still go every 10 ms on average, now with jitter. While no worker answers, they are spaced by a quarter of the silence, up to 200 ms.

**A player's probe** goes to the leader and one follower, drawn at random, and no longer to all three. One follower is enough to pass the complaint on.

**The cost.** With `--relay-io xdp`, 75% of a relay's time was the kernel's, spread thinly over the veth and AF_XDP. Its own loop had 10%, the table of next hops 7%.
A packet on its way up now takes one look-up instead of two. That gain is too small for us to measure, so a relay costs about what it did.
