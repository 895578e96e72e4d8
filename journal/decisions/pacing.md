# Work that can wait

**The problem.** Near capacity, a kill made the *survivors'* players late. That is T4, and it failed at loads where T1 and T3 held.

**How we knew.** 6 servers, bundled, on 16 cores of a Xeon VM. At 22,000 sessions, 6% to 9% of inputs were late in the second after the kill, and next to none in any other.
A profile in slices of 50 ms showed two bursts on every survivor, each enough to fill a core that had been 65% busy:

| After the kill | What | Added share of a core |
| --- | --- | --- |
| 50 to 150 ms | The heirs step the inputs that they had only logged | about 25% |
| 250 to 600 ms | Snapshots for new followers: page faults, copies and sends | about 20% |

The report gave it away too: every shard was protected again after 0.54 s. The promise allows 10.

## Options

| Option | |
| --- | --- |
| Make snapshots cheaper | The profile was flat: no symbol had over 2%. Not tried |
| Followers step every input, so that an heir has nothing to catch up on | [Costs more all the time](trade-offs.md) |
| A budget of bytes for each pass | Six transfers would share it, and the last in line would look stuck. Not built |
| Step only a few of a returning player's inputs for each packet | It would lengthen the victims' recovery, and was not needed after the next |
| **A busy worker does less at once** | Chosen |

A worker is busy when passes take over half of its time. Then:

- It sends one snapshot at a time instead of six. Each is paced by its acks, so it slows down by itself when passes get long at *either* end.
  That holds only for a snapshot that nobody waits for: the shard is saving with its other follower, and the worker is fit. After 3 s in line, any snapshot goes ahead.
- It makes 500 deferred steps a millisecond instead of 2,000. That is about what those sessions will cost once they are its own, so the load rises once, to its new level, and not above it.

## Figures

Before (`ddcb924`) and after, in turn. 22,000 sessions, `--servers 6 --generators 9 --bundled`, a kill at 7 s of 13.

| | Bystanders on time, % | p99.9 of the run, ms | Protected again, ms |
| --- | --- | --- | --- |
| before | 97.2, 97.9, 98.0 | 39, 34, 35 | 534, 543, 538 |
| after | 99.4, 99.8, 99.7 | 22, 18, 19 | 937, 941, 839 |

**The price** is 0.4 s more with one follower instead of two. A second crash in that time loses nothing, since owner and follower each hold all that is saved; it makes the snapshot urgent.
An idle worker behaves as before.

## No nap after a long pass

A [profile on VMs](fleet.md) showed that a reply takes about three passes: the owner's, a follower's, and the owner's again. We had thought the network was a server's limit there. It was the length of its passes.
A worker napped for `gather_us` after every pass that emptied its queue. At 90% busy, 0.5 ms of nap must be a tenth of the time, so each round took 5 ms. Direct traffic
hid this, since 256 datagrams count as a backlog, which skips the nap. One batch of bundles holds thousands.

Steady play, 21,000 sessions, `--servers 4 --generators 11 --bundled`, in turn:

| | On time at the worst server, % | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Always nap | 99.2, 99.8, 92.8 | 6.3, 7.4, 10.3 | 13.8, 13.7, 23.8 |
| **Nap less after a pass of 1 ms, and not at all after 1.5** | 99.9, 100.0, 100.0 | 5.6, 5.3, 6.1 | 10.4, 9.0, 10.2 |
| That, and also send acks and replies before reading the players | 99.7, 87.8, 99.9 | 4.3, 4.3, 4.9 | 10.5, 123, 11.1 |

The third has the best median, but sends up to twice as many datagrams to peers, and its tail was no better. At 24,000, where the cores are full, the worst server had 99.8% and 85.7% with the second, and 91.5% and 97.7% with the first.
Direct, at 7,500 on six servers through a kill, both had over 99.8%.

## Get ready before claiming

Slower stepping had a price that we had missed. A successor in a *planned* move also made its deferred steps after its claim, while the players waited: some bystanders paused for over 100 ms when load was evened out.
It now makes them first, while the owner still serves, and claims when it is done, or at an offer that is repeated after 200 ms. Draining one of six servers at 18,000 sessions, in turn, the worst pause went from 105, 104 and 104 ms to 50, 53 and 54.

## On a quiet machine

`ddcb924` against `39e7708`, which has all of this but the last section, and a cheaper client. In turn, on otherwise idle 32-core EPYC VMs, with the same fresh seed in each round.

| | Before | After |
| --- | --- | --- |
| `trial testing/lab/src/capacity.toml --bundled --servers 6 --sessions 15300`: bystanders on time, % | 99.04, **98.85**, 99.39 | 99.97, 99.99, 99.98 |
| Its p99, ms | 11.1, 12.4, 10.7 | 7.1, 7.2, 7.3 |
| Its worst pause, ms | 437, 443, 438 | 358, 359, 390 |
| Protected again, ms | 406, 408, 507 | 609, 608, 608 |
| `capacity --bundled --servers 6 --workers 1`, one search each | 12,990 | 18,000 |
| `capacity --bundled --servers 8 --workers 2`, where the generators are full | 31,584; 33,600; 31,200 | 36,000; 34,800; 28,800 |
| `capacity --servers 8 --workers 1`, direct | 8,250; 8,500; 6,750 | 8,500; 8,460; 8,500 |

So the gain is real where servers are the limit and traffic is bundled. Direct, there is none that we can tell from noise.
