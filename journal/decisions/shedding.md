# Shedding packets, not players

**The problem.** `capacity` failed at loads that steady play held with ease, and an overloaded cluster was late for nearly everyone.

**How we knew.** On a Xeon VM, 8 servers held 12,000 steady sessions with every input on time, yet a search failed at 7,250, 7,500 and 8,000.
In five trials at 10,000, the late inputs came in spells of one or two seconds, at one server, long after the kill.
We suspected our own background work: a checkpoint, the vault, a move. A profile by core and half-second showed none.
Every symbol grew by about the same factor. With the same load, one core was 75% busy, then 95%, then 75% again: its host had slowed it.

So capacity was set by the slowest core's slowest second. A worker that is 2% short builds a queue, and the queue makes *all* its inputs
30 ms late. Real machines have such seconds too, and so does every heir after a kill.

## Options

| Option | |
| --- | --- |
| Move shards off a slow worker | Takes a second or more, and costs the worker most when it has least. Not built |
| Admit fewer players, by measured load | [Tried](speed.md#4-admitting-by-measured-load-not-achieved). It cannot help those who are in already |
| A short socket queue, so that the kernel drops | It would also drop a crowd that merely arrives at once, and can drop one player many times running. Not built |
| Step every input, but skip some replies | Delays the same inputs, and saves less. Not built |
| **Pass over every second packet** | Chosen |

Every packet repeats the inputs that are not yet confirmed. Three quarters of an input's cost is its datagram and its reply, so two inputs
in one packet cost little more than one. A worker whose queue has not been emptied for a whole tick drops packets with odd numbers, unopened, until it has been.
No client loses two in a row. The input arrives 10 ms later, in the next packet, and with no queue in its way it is still answered within 20.

## Figures

`trial testing/lab/src/capacity.toml --servers 8 --workers 1 --sessions N`, default seats, on the Xeon VM. One run each, at `c761e54` and `24fa756`.

| Offered | Before: joined, on time | After: joined, on time | Fresh states an input, after |
| --- | --- | --- | --- |
| 10,000 | all; held in 3 runs of 5 | | |
| 11,000 | | all, 99.99%; held | 0.995 |
| 12,500 | | all, 99.87%; held | 0.973 |
| 14,000 | | 13,983, 99.4% | 0.917 |
| 15,000 | 14,839, 50.8% | | |
| 20,000 | 14,684, 52.0% | 15,043, 97.5% | 0.850 |
| 20,000, steady with no kill | 15,610, 54.4% | 16,230, 99.8% | 0.901 |

**The price.** A shed input gets no state of its own, and T2 allows that for only 5%. So T2 now ends a search as often as T1 does.
Near that limit more than 1% of inputs take the extra tick, and p99 rises from 7 ms to 16. A studio that wants p99 under 10 ms
should stay below it: [the report](../../reports/one-machine.md) gives both loads. At loads that held before, next to nothing is shed.

**It does little for bundles,** where an input's cost is mostly its step and its memory. Offered 80,000, 8 cores had 22% of 49,155 on time before, and 61% of 50,232 after.
