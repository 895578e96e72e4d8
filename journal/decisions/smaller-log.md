# A smaller log

**The problem.** At `087c4b6` an input cost 35 bytes of replication and 51 on the three disks together, for six bytes of input. On a fleet the network
is the limit, and a full server wrote 21 TB a day. The goals were 14 and 22.

**Where the bytes went,** for each copy: 8 for the entry (a slot and the input), 6 for a whole state every 200 ticks, and the rest for the headers of
messages and datagrams. The disks also took a checkpoint every 5 to 10 s.

## What was built

- **A pass's inputs are one entry** (`state/input_batch.rs`). They are sorted by slot, so that a slot is a small gap. Each input is its difference, byte
  by byte, from that slot's last one. Each column of bytes then takes only the bits that its largest value needs (`state/packing.rs`). The engine knows
  nothing of the input's fields.
- **States are packed with the same code,** each word against the word before, and are logged [every 500 ticks](snapshot-interval.md).
- **Checkpoints come every 12.5 to 25 s.** A restart reads that much log, which is about as many bytes as before.

A reply is sealed before its batch is in the log, so it cannot name the offset that it waits for. While a batch is open, the log's end counts as one byte
into it. Followers ack only whole entries, so whoever waits for that byte waits for the batch.

| `trial`, 28 s of `steady.toml`, `--bundled --servers 4 --sessions 8000 --shards 20` | Replication | Disk |
| --- | --- | --- |
| `087c4b6` | 34.7 | 51.5 |
| With this log | 12.9 | 20.3 |
| With this log and 16,000 sessions, later, with 98.9% on time | 13.0 | 20.9 |

These are one run each, joins included. In the first two the machine was badly overloaded, which makes passes long and so spreads headers over more inputs. Thinly used
shards cost more: each pass that brings a shard any input costs each follower about 23 bytes of headers, and each datagram 48.

## The options

Sizes are from 4,000 of Skyreach's bots, with a tenth of a shard's sessions in each pass. Times are from a host so busy that a step took 165 to 225 ns,
where a quiet one takes 140 or less, so read them as ratios.

| An input, with its slot and the entry's header | Bytes | |
| --- | --- | --- |
| As it was | 7 to 8 | |
| Packed, in a shard of 20 | 5.6 | |
| Packed, in shards of 150 to 800 | 3.9 | 30 ns to sort and pack, 15 to unpack |
| In a shard of 4,000, with one set of widths for the batch | 4.5 | One pressed button widens the column for all |
| **The same, with new widths every 48 inputs** | **3.9** | |
| The whole log then put through LZ4 | 3.3 to 3.6 | Not taken: the probe's passes repeat exactly, which flatters it |

A code of variable length for each byte was not built. The bots' inputs hold about 2.6 bytes of noise and a slot 0.6, so it could save 0.7 at most.

| A state of 1,200 bytes | Bytes | µs to pack |
| --- | --- | --- |
| LZ4 | 1,041 | 1.2 |
| Zstandard, level 1 | 913 | 12 |
| Zstandard, over 4,000 states at once, as a checkpoint could | 901 | 5 |
| Only the bytes that differ from the state 500 ticks before | 788, and a mask | |
| **Each word against the one before, bit-packed** | **821** | 2.7 |

So no library pays, in the log or in the journal, and nor does a delta: two thirds of Skyreach's state is a ring that is rewritten every second. We had
guessed 650 bytes for the packed state. The stride of eight bytes suits that ring; a game with other strides gains less, and noise grows by 3%.

**The datagram's header was left alone.** Ten of its 48 bytes could go, but the clear part is also the nonce, which the simulator checks for reuse without
a key. In a datagram with 60 inputs that would save 0.17 bytes an input.

## The followers' time

A follower decodes an input, counts the tick, and keeps the input in the session's buffer. A profile showed that 70% of that was waiting for the session
and for the buffer, in spite of prefetching: 4,000 sessions lie on more pages than the processor remembers. So a large shard's backlog is first sorted by
session in one dense array, and each session is then visited once.

| ns an input, for one follower, with cold caches, on the busy host; four runs | 150 sessions | 800 | 4,000 |
| --- | --- | --- | --- |
| Prefetch every session, then apply in the log's order | 39 to 45 | 37 to 46 | 52 to 77 |
| Gather by session first | 49 to 58 | 41 to 48 | 37 to 53 |

We expected gathering to win everywhere. It is used only above 1,000 sessions. Checking an entry on arrival costs 5 to 7 ns more.

The chunks that held unstepped inputs ([memory.md](memory.md)) have gone. With 500 ticks between states, allocating them and walking their chain to free
them took about 3% of a server's time. One buffer of 3 KB for each session replaces them, so a session's three copies take about 4.5 KB more than at `087c4b6`.

## A heavy game

Skyreach's inputs have 6 bytes, and its steps change 22. [`games/heavy`](../../games/heavy/src/lib.rs) has inputs of 100 bytes and steps that change 300, all
noise, so it is the worst case for those sizes. One run each of 14 s, joins included, `--bundled --servers 4 --sessions 2000 --shards 8`, on the busy host:

| For an input | Up | Down | Replication | Disk | Server's CPU, µs |
| --- | --- | --- | --- | --- | --- |
| Skyreach | 29 | 30 | 18 | 22 | 5.6 |
| Heavy | 179 | 323 | 254 | 360 | 11.5 |

At so light a load, most of the CPU is the cost of passes. The heavy run had only 82% of its inputs on time, and repeated inputs swell its bytes up: a
packet with one input has about 125. Its log is its inputs, and 12 bytes for a state every 100 ticks, for each copy.

Skyreach's 18 bytes here, and 16 with 4,000 sessions, are above the goal of 14. About 2 of them are the joins of so short a run, and the rest is headers over few inputs.
