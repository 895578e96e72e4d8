# Where the time goes, at 200,000 players

**Three fifths of the late inputs were late in the network, and the worst path lay between two machines that were well.** The servers' own stalls and queues made a fifth, and followers an eighth. The typical input took twice the limit, while the workers slept for half of their time.

## The question

At `5205a21d`, 200,000 players on 20 shared VMs were 74.6% on time, while the floor had 98.75% and the workers slept for 44% of their time. The servers' counters could not say which cause had which share.
One machine cannot say it either: it has no tunnel, no neighbours on other hosts, and room for a third of the players.

1. Which stages make up the typical input on a fleet, and which causes make the late ones?
2. One earlier run's lateness had a period of 2 s. Does it show here, and in the floor too, which has none of our timers?

The smallest fleet for that is 20 servers, 20 machines of load, three for etcd and one to spare: `plans/where-the-time-goes.toml`.

## The run

This is one run of `e24b8222`, with two timed minutes and one server killed half-way. The players were bundled, with `lean` 0.9, default admission and the embedded store. Each server had three workers.
The 44 shared VMs (AMD family 26) had 6 cores, of which 4 were online and polled when idle. Their network is a tunnel that runs on their own cores, with an MTU of 60,000, and their speeds differ by up to a factor of 2. It took 39 core-hours.
No state was wrong, no input was dropped, and every session was read back. **It failed T1 to T5,** and the floor missed T1 too. [Its files](../../reports/where-the-time-goes) have the report, and the trace of every late input in the sample.

The rise from 74.6% to 95.2% is no gain of ours. These were newer and quieter machines, with one core fewer online.

### How long it took, beside the limit

| | Surefoot | The lab's floor | A bare imitation in C |
| --- | --- | --- | --- |
| The typical input | **8.5 ms** | 4.5 ms | 4.2 ms |
| The slowest 1% | **67 ms** | 24 ms | 11 ms, at the median thread |
| On time | **95.2%** | 98.8% | 99.1, 99.2 and 98.3% |
| On time, of the inputs whose generator's machine was well | 95.3%, of 97% of all | 98.9%, of 99% | |

Both limits send the run's bytes over the same four flights, on the same fleet, within minutes of it. The floor does no work, and has the run's own machines in their roles. The imitation spends 1 µs on an input, and ran three times for 8 s with the roles dealt afresh.
So the median is 1.9 times the floor's, and we are late 4.1 times as often.

### When half, 90% and the last had finished

| | The best | Half | 90% | The last | The limit |
| --- | --- | --- | --- | --- | --- |
| Logins, by player | | 11 s | 20 s | **37 s** | 10, 18 and 20 s, by the ramp |
| The typical input, by server | 6.8 ms | 8.3 ms | 9.6 ms | 9.8 ms | |
| The slowest 1%, by server | 13 ms | 34 ms | 72 ms | **144 ms** | |
| On time, by server | 99.7% | 97.0% | 92.4% | **77.9%** | 99.9, 99.1, 98.1 and 95.6%, by the floor |
| The kill's pause, by player | | | | 447 ms | 220 ms of suspicion |

Every shard was protected again 1.6 s after the kill. The long tail of logins is ours: 13,445 were refused between 14 and 22 s, by workers that later carried them all and were half idle.

### What the machines did

| Share of a worker's time | The median server | The 90th percentile | The most |
| --- | --- | --- | --- |
| Computing | 28% | 31% | 32% |
| In the kernel, sending and receiving | 9% | 10% | 10% |
| Waiting for the disk | 0 | 0 | 0 |
| Waiting for a core | 15% | 22% | 25% |
| Asleep, in its naps or for packets | 48% | 53% | 57% |

The kernel's own count of the run queue gives 15% too, so those waits were for the VM's other threads, and not for the host. Of a server's four cores, the workers took 1.1, the journal 0.01 for 26 MB a second, and the API 0.04.
All else, which is chiefly the tunnel and interrupts, took 1.2, for 58 MB and 18,000 datagrams a second each way. That is more than the workers.

The trace had 233,834 inputs, of which 4.86% were late, against 4.80% of all.

| Stage, ms | p50 | p99 | Mean | Mean of the late |
| --- | --- | --- | --- | --- |
| The generator gets round to it | 0.53 | 1.5 | 0.58 | 0.95 |
| The client holds it back | 0 | 0 | 0.07 | 1.35 |
| The generator makes and sends its bundle | 0.34 | 1.5 | 0.40 | 0.60 |
| The owner's socket | 0.47 | 6.3 | 0.81 | 5.22 |
| Its pass | 0.45 | 3.7 | 0.68 | 1.85 |
| A reply that overload put off | 0 | 0 | 0.07 | 1.34 |
| **The follower:** two flights, its socket and its pass | **2.45** | 8.9 | 2.80 | 6.14 |
| The ack, in the owner's socket | 0.31 | 2.1 | 0.40 | 0.96 |
| The rest of that pass | 0.32 | 3.1 | 0.52 | 1.42 |
| The reply's bundle | 0 | 1.5 | 0.14 | 0.04 |
| **The network,** there and back | **2.28** | **44.5** | 3.83 | **26.78** |
| The generator's socket | 0.46 | 1.2 | 0.50 | 0.55 |
| All | 8.46 | 66.7 | 10.78 | 47.10 |

Of the mean, the owner's own waits are 2.6 ms, and the generator's 1.5.

### Why the last were last

| Each cause's share of the late inputs | On time | Network | Behind | Follower | Stalled | Client | Generator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All 20 servers | 95.2% | **60%** | 15% | 12% | 7% | 4% | 1% |
| Server 17 | 77.9% | 28% | **31%** | 19% | 9% | 12% | 0 |
| Server 15 | 83.7% | **98%** | 1% | 1% | 0 | 0 | 1% |
| Server 20 | 92.4% | **53%** | 21% | 20% | 3% | 2% | 1% |
| Server 18 | 92.7% | **36%** | 23% | 15% | 21% | 5% | 0 |

Those four had 54% of the late inputs. None had much more work than the rest: 10,000 to 11,300 players.

- **Server 17 was a slower machine.** Its host took 0.12 cores, the most of any server that lived to the end, and every cause of its own was large.
- **Server 15 was well, and so was its main generator. The path between those two was not.** The network made 20% of that pair's inputs late: 79% and 64% in the first two stretches of 10 s, 1 to 6% for the next seven, and then 15 to 36%.
  The same generator's inputs to server 14 had 0.7%, and another generator's to server 15 had 0.3%.
- **Busy paths were worse.** The network made 3.4% late between each server and its main generator, and 1.4% on all other paths. Such an input spent 23 ms there at the median, and a tenth of them over 96 ms.

We did not find out whether those paths queued or lost datagrams, nor in which direction. The floor lost over 0.1% of its inputs for good, so the tunnel does lose some.

**The period of 2 s did not show.** Even seconds were 4.95% late and odd ones 4.65%, and in the floor 1.21% and 1.15%. In the spectrum of the late inputs, 2 s was 38th of 589 periods.
This run had no PostgreSQL and a quarter of the servers, so it does not clear the store's check, or anything that grows with the fleet.

## What follows

1. **A server's own measures would miss three fifths of the lateness.** Server 15 stalled for 0.03% of its time, and 0.7% of its replies waited 10 ms for a follower. Only the far end of a path sees this, so relays must tell of it, and for each path. A third of the lateness shows in the owner's own stages and in its wait for a follower.
2. **Judging generators excuses almost nothing here.** Their machines were well in 97% of seconds, and the share on time rose by a tenth of a point. Pings to other generators cannot see one bad pair.
3. **The distance to the floor is in our own waits and passes.** The network and the follower together took 4.7 ms at the median, about what the floor takes in all. Owners and generators add 4.1 ms to the mean, and over half of that is spent waiting for a thread to wake or to come round.
4. **Bytes and datagrams cost more than steps,** since the tunnel took more CPU than the workers, and kept them from their cores for 15% of the time.

## How the trace was designed

[The guide](../../docs/test/trace.md) says what it measures.

| Question | Options | Choice |
| --- | --- | --- |
| Which inputs? | A flag in the packet; a list of sessions, given through the API; a function of session and tick | The function. No packet changes, no client can ask for more, and it is always on |
| Where are the clocks read? | In the node, at each stage; in the server's loop, which asks the node how far an input has got | The loop. The node reads no clock, and an input's path gains two comparisons |
| There and back apart? | Match two machines' clocks by their fastest datagrams, as [an earlier profile](fleet-profile.md) did; give both as one remainder | The remainder, which assumes nothing. It costs us the direction of a bad path |
| The follower's own part? | Have each ack say how long it was held | Not built. `follower` has it together with two flights |

By `cargo xtask cost`, an input went from 5,670 to 5,679 instructions in the node, and from 10,532 to 10,545 in the generator.
That bench has no sockets, so it leaves out the kernel's stamp on each datagram, the loop's following of one input in 1,024, and two more readings of the CPU clock in each pass. We did not time those.

Stages that end in a remainder always add up, so that proves nothing. What tests the trace is that the measured stages never exceed the latency, and that each planted fault is blamed rightly.
With one of three servers stalling, one slow and one behind a jittery link, 96% of the first one's late inputs were put down to `stalled`, and 91% of the third one's to `network`. The slow one waited for a core for 61% of its time, where 70% had been taken.
On the fleet, 8 of 233,825 traces exceeded their latency. All were on the one bad path, and seemed to wait 120 to 440 ms for their release. Our reading is that a follower had carried their replies, and a later reply passed for each. Such a trace is now dropped.

**Wrong guesses.**

- **We took what is left over to be the network.** On loopback it then had a p99 of 36 ms, whenever the generator was overloaded. A client whose replies are late sends less often, and that wait was in the remainder. With that as a stage of its own, a heavier run put a third of the late inputs down to it, and the network's p99 was 0.5 ms.
- **We asked whether a bundle still held a packet for the player.** After a stall a player has several replies at once, and a later one passed for the traced one. Now the bytes are compared.
- **We expected stalled hosts and generators to lead,** from the earlier fleet's counters. Together they made 9%.

## The faults for bad machines

| Fault | Options | Choice |
| --- | --- | --- |
| `slow` | A rival thread on each of the server's cores; a control group's quota; stops by signal in short slices | Signals, every 2 ms. A rival needs the server to have cores of its own, and a quota needs root. Each stop wakes all of the server's threads, which costs it a little more than its share |
| `jitter` | `tc-netem` or `tc-plug`; a TUN device and a thread; a token bucket in which one datagram costs a minute's tokens | The bucket. Our kernel has neither of the first two, and a thread would slow the link between hold-ups too |

`bad-machines` has been played once, with twelve servers and 1,200 players on four shared cores, which is far below half of their capacity. It had 98.0% on time, and 86 to 92% at the worst server from 10 s into each fault.
Every bad server ended with its share of the players, so it fails T7, as it should until a bad machine loses them.

The tests of these faults admit everyone, and begin after the last login. At first they had default admission, and began while players were still joining. With four tests on four cores, 5 of 9 such trials refused 27 to 199 of 600 logins.
We changed both at once, so we do not know whether the fault or the crowded cores caused that.
