# Fewer bytes between client and server

## The problem

On a fleet, bytes on the network limit the load before the cores do. An input cost 37 bytes up, 63 down, and 4 each way for its label in a bundle.
Only 22 bytes of Skyreach's state change in a step, and 32 of the total are the two tags, which stay. The rest was headers that said the same thing
every time, and masks. Each further tick that a delta had to span cost 10 to 12 bytes more.

## What we built

**Short headers, as in QUIC.** They carry only low bits, and everything that they leave out is in the nonce, so a wrong expansion fails to open and can never
put an input on the wrong tick. Beside its payload and its tag, an Input has 6 bytes where it had 15, and a State 3 where it had 13.

- A short State has no packet number. An owner sends one only as its first reply for a tick, so (epoch, tick) is already unique.
- Neither end has to be told that the other has lost the context. A client sends short Inputs only for 8 packets after an answer, and not for 8 after news of
  a route. An owner sends short States only to a client that has confirmed a tick which it made itself. So after a failover both go back to long headers unasked.
- A short Input that does not open earns no Reset. Otherwise every planned move would invite its players to log in again.

**Step codes.** A game may give an [extrapolation](../../docs/build/extrapolation.md), and a reply then holds its errors, for each step since the confirmed tick and no more.

**Labels** of 3 bytes in a bundle, for a packet of under 79 bytes whose connection ID is under 2¹⁸. A relay draws such IDs while it has fewer than 32,768.

## The options for the state

| Option | Bytes for one step | |
| --- | --- | --- |
| Changed bytes with three levels of masks | 35.4, measured | It is what a game without an extrapolation still gets |
| The same, with one mask over positions that the game names | about 27, on paper | The 22 changed bytes are its floor, which left no room under 84 in all |
| A delta from the last reply, not from the confirmed tick | as for one step, at any round trip | One lost reply would spoil all those of the next round trip. Not built |
| The game guesses a whole state, and we send the bytes that differ | not built | The guess could read or write outside the step's footprint, where the server's copy holds another player's bytes. A mistake would be a wrong answer |
| **The game guesses field by field, through a coder** | **7.4, measured** | It is 8.0 over the bots' first 50 s |

The last has the game's knowledge without having to trust it. The game never sees the state, only the values that the coder returns, and those are the same at both ends. The encoder
makes the writes that the decoder will make, compares the result with the real state, and appends a delta of what is left. A property test runs it with
an extrapolation that is nonsense. The game fixes each field's bits, with one value as an escape. We did not try Golomb codes, whose every field must wait for the
length of the one before.

Skyreach's first extrapolation took 8.4 bytes. Both common modes came to 59 or 60 bits; leaving three fields that are nearly always right to the final delta brought them to 56.
Its widths cover what the rules allow in an ordinary step, except for the aim, where they fit the bots: a turn of over 280 degrees a second costs 2 bytes more.

A server and a client must have the same extrapolation. Putting it in the game's identity would have refused old backups, and every client that is not written in Rust. So a long
Input carries its fingerprint, and a client with another one, or none, is sent changed bytes.

## Results

`surefoot-lab trial --bundled --servers 3 --workers 1 --sessions 200`, 20 s, bytes for an input without labels. Logins are counted, which adds about a byte down.
These are single runs, but the sizes depend only on how many ticks a reply takes. That was about 3 ms more than the link's round trip.

| Round trip, loss | Up at `087c4b6` | Up now | Down at `087c4b6` | Down now |
| --- | --- | --- | --- | --- |
| 0 | 36.9 | 28.7 | 62.8 | 28.9 |
| 12 ms | 42.7 | 34.4 | 75.9 | 38.8 |
| 30 ms, 2% | 50.1 | 42.4 | 96.3 | 53.0 |
| 100 ms, 2% | 81.6 | 74.0 | 178.5 | 108.5 |

With labels, that is 64 bytes where it was 108 if a reply comes within a tick, and 79 where it was 127 at 12 ms. Young sessions flatter the old format: after three minutes its ticks and numbers take 3 bytes more.

`cargo run --release -p surefoot-wire --example coding_cost`, two runs before the last byte was taken off, with the state in the second-level cache:

| | To write | To read |
| --- | --- | --- |
| Changed bytes | 111, 117 ns | 68, 73 ns |
| Step codes | 80, 80 ns | 36, 35 ns |

We had expected step codes to cost more time, and in the dev profile they do, by two to one. In a release build the offsets and widths are constants, while
a mask's loops end at a different place for every player. What a leader keeps for a session's replies also fell, from two masks of 160 bytes to about 60 bytes in all.

## What is left

- Each tick of round trip still costs 4.4 bytes up, because every packet repeats all unconfirmed inputs, and about 8 down. [Digests](digests.md) remove the second.
- The shard and the slot take 4 bytes of each Input, though in a bundle the connection ID implies them.
- A reply that is late by more than 5 s, or is overtaken by one with more fillers, no longer opens if it is short. No client could have adopted it, but the checker no longer sees it either.
- A game without an extrapolation gains only the headers: about 10 bytes down and 9 up.
