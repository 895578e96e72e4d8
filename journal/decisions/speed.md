# Speed

What we attacked, in order, and what each attack gave. The final figures and the profile are in
[the report](../../reports/one-machine.md). The kernel's side is in [sockets.md](sockets.md) and [xdp.md](xdp.md), and the
trade-offs that were built both ways are in [trade-offs.md](trade-offs.md).

**Our guess on paper** was 1.4 µs an input for all that is not the kernel, most of it the game's step, run on
three replicas. The step is indeed 0.2 µs. We were wrong about the rest: it is mostly waiting for memory.
An input touches 30 cache lines on its owner, and thousands of sessions do not fit in a core's cache.

## 1. Overload fed itself

**How we knew.** At the baseline, 6,000 sessions on 4 cores of a busy Xeon did not degrade but collapsed: 10% on time, and
173 bytes up for each input instead of 37. A third of the generator's time was in the game's step.

| Cause | Cure |
| --- | --- |
| A client replayed every unconfirmed input at each reply, so falling behind made it slower | It steps the old confirmed state up to the reply's tick instead. If that is what the server sent, a replay could change nothing. Two steps an input, at any round trip |
| It sent every one of them, 100 times a second | Once an input is overdue, it sends 25 packets a second |
| The players' socket held 32 MB, which is seconds of bundles. One slow server then read only inputs whose ticks had gone to fillers, and dropped 1.2 million | 4 MB. A dropped packet costs nothing, since the next repeats it. Fillers are held while the queue is backed up |

With these and attack 2, the same trial had 99.87% on time. **A wrong turn:** "overdue" was first measured against the
quickest round trip. A path that had merely become longer then passed for overload for ten seconds, and a test of
pacing caught it. It is now measured against the usual round trip.

An overloaded *generator* could still fall behind for good, and did in several [trials](../../reports/faults-and-abuse.md). [That was mended later](footprint.md#a-generator-that-fell-behind-for-good).

## 2. Followers that do not step

Followers now keep the inputs, and get the whole state every 2 s. They step only to take over, and the heir starts
on that as soon as its owner goes quiet, in time that it would have spent waiting to be sure.

`surefoot-lab trial` of 14 s, 9,000 bundled sessions on 3 servers of one worker, on three 8-core EPYC VMs. Server CPU seconds:

| | VM 1 | VM 2 | VM 3 |
| --- | --- | --- | --- |
| Followers replay | 33.7 | 37.2 | 26.9 |
| Followers keep snapshots (two runs each) | 27.7, 26.4 | 28.0, 28.0 | 20.4, 21.9 |

That is about 22% less, and the replaying servers missed T1 on two VMs of the three.

## 3. Waiting for memory

After that, the profile gave 27 of 68 busy points to three places that do little but touch a session for the first
time, and 7 to the game. The same trial, on the same VMs:

| Attack | VM 1 | VM 2 | VM 3 | Kept? |
| --- | --- | --- | --- | --- |
| None: prefetch a session when its packet is opened | 27.7 | 28.0 | 23.4 | |
| Build for x86-64-v3 | 27.7 | 28.0 | 20.4 | No: no clear gain, and less portable |
| That, and huge pages from glibc | 24.7 | 26.7 | 21.2 | No: about 4%, within the noise |
| mimalloc, on a slightly earlier commit | 27.6 | 28.2 | 21.2 | No: a quarter more memory for nothing clear |
| None, again | 26.6 | 28.7 | 23.2 | |
| Prefetch one packet ahead, and twice ahead on followers | 25.2 | 26.8 | 21.2 | Yes: 5% to 9% on each |

We had expected 30% from looking ahead. The misses moved into the prefetch itself, which stalls once a core has too many
lines in flight. The generator got the same treatment; its idle share went from 37% and 43% to 50% and 45%, on a machine too busy to say more.

**What was left** was flat: no function had a tenth of the time. [footprint.md](footprint.md) takes it from there, and corrects our finding on huge pages.

## 4. Admitting by measured load: not achieved

With seats set far too high, workers refuse logins once they are 88% busy. That prevents a collapse, but lets in too many for 20 ms.
We tried scaling the busy share by the recent growth in sessions. Of 10,000 offered to 4 servers, 7,546 got in before (67% on time) and 7,958 after
(56%), one run each, so it was dropped. Batches get cheaper as they grow, so a worker looks comfortable until it is not. What did work was to make
being too full [cost far less](shedding.md).
