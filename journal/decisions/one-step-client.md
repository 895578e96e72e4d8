# One step for each input

**The problem.** A bundled input cost the load generator about 2,300 ns, and a flat prototype of the same work 550. A fleet needed twice as many
machines for its players as for its servers. The generator stepped every input twice, in the client and in the checker. It undid every delta twice, and
the checker copied and compared whole states. The aim was 45% of the cost at `087c4b6`. **It is not met;** the figures are [below](#what-it-gained).

## The client's prediction as the replay

The client used to compare a 64-bit digest of each state with that of its prediction. That is enough to decide on a rollback, but not to claim that every
byte was checked. Now each unconfirmed input keeps the 64-byte blocks that its step changed, two as a rule in Skyreach. A reply is as predicted if
every block that it changed is one of those, and all of those have the contents that were kept. No hash is left, and the round trip does not matter.

The client then says so in `Event::Heard`, and the checker skips its own step if all of these hold:

- the lab has asked for that, as the simulator and `check` never do, and the player is honest;
- the client started from the checker's newest state;
- the reply marks no new filler or command, and each tick had exactly one payload, from this client.

The game's limits, the clock and every other promise are judged as before. Any other reply is replayed, so the client can excuse a state only by matching it,
and it is always the checker that names a violation.

`testing/load/tests/play/replay.rs` plants three bugs in the servers' rules: a flipped bit in each of the 1,200 bytes in turn, a wrong input, and a skipped step.
Both ways of checking must count the same violations, and name the same first twenty. The flipped bits are tried at round trips of 0 and 50 ms.

| Option | |
| --- | --- |
| Keep a whole state for each unconfirmed input | 19 cache lines written for each input, and 240 KB for a client in an outage. Not built. |
| Keep the blocks from *before* each step | A reply would have to search the later inputs, so none of them could go without. Not built. |
| Look for changes only in the game's footprint | It would spare 12 of the 55 or so cache lines that a turn touches. But a wrong footprint would then show late, or never. Not built. |
| **Keep the changed blocks, found by comparing the whole state** | Chosen. The comparison takes 2 to 3% of the generator's time. |

Our first version kept blocks for all 200 inputs that may wait. When a run stalled, its memory doubled to 540 MB for 10,000 players, and the kernel's clearing of fresh
pages became the top line of the profile. Now only the first 32 keep theirs, and a later one is met with a rollback.

## Where the time goes

The game's step had only 15% of the old profile, for both of its runs. So stepping once gained far less than we had hoped, and we followed the
hottest instructions instead. Nearly all were loads that missed the cache.

| Miss | Share | Cure |
| --- | --- | --- |
| A player was prefetched at the end of one turn, and read at the start of the next | 2 to 3% | Players are fetched four, two and one turns ahead |
| A second reply within one tick was handled at once, with no prefetch. A late generator so became later | not measured | Six replies may wait, in buffers that are reused while they are warm |
| A waiting reply's length lay in a third cache line, and a long reply on the heap | 4 to 6% | Two lines for a reply, and the heap is prefetched |
| The session's ID lay behind its state | 3% | The checker's copy is used |
| The relay's two tables | 5 to 6% | A first pass over a batch only loads the entries |
| Lines that *had* been prefetched, in one burst of about 70 hints | about 15% | The hints are spread over the turn. We think that the processor drops those for which it has no room |

**A VM's first use of a page is slow.** Touching 200 MB took 0.77 s the first time and 0.13 s later, and one huge page stopped the thread for 8 ms.
So a generator now uses its memory once before the run. A player takes about 20 KB.

**Reading back** went at 4,000 logins a second from each thread, which from 160 threads is 640,000. With more than 32 threads in a run, each now reads back,
and samples the admin API, more slowly in proportion. A million players then take about 8 s. That size has not been run here.

## What it gained

The generator costs about **70%** of what it did. That includes the shorter packets and the quicker cipher of the same days.

Runs in turn differed by more than the gain, so both builds ran at the same time, on seven cores each, which they swapped between runs. Each was
`trial --bundled --servers 3 --workers 1 --generators 2 --sessions 4000` on seven seconds of `steady.toml`. The figures are the generator threads' CPU time over 3.5 s of play, kernel included.

| | `087c4b6`: ns an input | On time | Now: ns an input | On time | Ratio |
| --- | --- | --- | --- | --- | --- |
| First | 3,485 | 51.5% | 2,626 | 98.7% | 75% |
| Second | 4,239 | 55.3% | 2,897 | 88.9% | 68% |
| Third | 4,265 | 85.5% | 2,828 | 99.8% | 66% |

The machine was an EPYC VM with a load average near 100, and compilers shared its cores and caches. Everything took far longer than on a quiet one, so only the ratios mean anything.
A thread had 2,000 players, not the 6,700 that we are after. A generator that is late also puts several inputs in one packet, which flatters the old build.

In one pair of runs in turn through real relays over AF_XDP, the generators took 6,743 and then 5,286 ns an input, and the relays 4,364 and 4,257.

**What is left is flat.** The kernel has 17% at this size, the game's step, bot and limits about 14%, issuing prefetches 8%, the relay 7%, the cipher 5%, and undoing the delta 4%.
No other function has over 9%. To come near the prototype, a turn would have to touch far fewer than 55 cache lines: the client, the checker and the meter each keep a queue of
the same inputs, and there are three copies of each state.
